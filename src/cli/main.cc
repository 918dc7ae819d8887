#include "cli/command_line.h"
#include "input/files/s3_certificates.h"

int main(int argument_count, char** arguments) {
  roundtrip::configure_s3_certificates();
  return roundtrip::run_command_line(argument_count, arguments);
}

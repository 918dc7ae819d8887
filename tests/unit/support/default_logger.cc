// Creates the logger before any test starts a thread. ThreadSanitizer cannot see the guard under which spdlog
// would otherwise create it for the first thread that logs.
#include <spdlog/spdlog.h>

namespace roundtrip {
namespace {

[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace
}  // namespace roundtrip

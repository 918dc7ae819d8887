#include "net/credential_file.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <functional>

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

// Opens `path` with `flags`, writes `content` and syncs.
void write_and_sync(const fs::path& path, int flags, std::string_view content) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) throw_file_error("open", path, errno);
  errno = ENOSPC;  // the cause of a short write
  const bool is_written =
      (content.empty() || write(descriptor, content.data(), content.size()) == std::ssize(content)) &&
      // An overwrite then needs no commit of the file system's journal.
      (flags == (O_WRONLY | O_CREAT) ? fdatasync(descriptor) : fsync(descriptor)) == 0;
  const int error_number = errno;
  close(descriptor);
  if (!is_written) throw_file_error("write", path, error_number);
}

std::string encode_pem(const std::function<int(BIO*)>& encode) {
  const Bio memory(BIO_new(BIO_s_mem()));
  check_openssl(memory != nullptr && encode(memory.get()) == 1, "encode a PEM file");
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

template <class Pointer, auto decode>
Pointer read_pem_file(const fs::path& path) {
  const Bio file(BIO_new_file(path.c_str(), "re"));
  if (file == nullptr) {
    const int error_number = errno;
    ERR_clear_error();
    throw_file_error("read", path, error_number);
  }
  // The empty passphrase stops OpenSSL from prompting for one.
  Pointer object(decode(file.get(), nullptr, nullptr, const_cast<char*>("")));
  check_openssl(object != nullptr, "decode " + path.string());
  return object;
}

}  // namespace

void throw_file_error(std::string_view action, const fs::path& path, int error_number) {
  throw Error(error_number == ENOSPC ? ErrorCode::kDiskFull : ErrorCode::kInvalidInput, "cannot {} {}: {}",
              action, path.string(), std::system_category().message(error_number));
}

void write_private_file(const fs::path& path, std::string_view content) {
  write_and_sync(path, O_WRONLY | O_CREAT | O_TRUNC, content);
}

void overwrite_private_file(const fs::path& path, std::string_view content) {
  write_and_sync(path, O_WRONLY | O_CREAT, content);
}

void sync_directory(const fs::path& path) { write_and_sync(path, O_RDONLY | O_DIRECTORY, {}); }

void write_key(const fs::path& path, const PrivateKey& key) {
  const auto encode_key = [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  };
  write_private_file(path, encode_pem(encode_key));
}

std::string encode_certificate(const Certificate& certificate) {
  return encode_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); });
}

void write_certificate(const fs::path& path, const Certificate& certificate) {
  write_private_file(path, encode_certificate(certificate));
}

PrivateKey read_key(const fs::path& path) { return read_pem_file<PrivateKey, PEM_read_bio_PrivateKey>(path); }
Certificate read_certificate(const fs::path& path) {
  return read_pem_file<Certificate, PEM_read_bio_X509>(path);
}

}  // namespace roundtrip

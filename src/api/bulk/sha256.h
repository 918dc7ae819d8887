#pragma once

#include <memory>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace roundtrip {

class Sha256 {
 public:
  Sha256();

  Sha256& append(std::string_view bytes);
  // 64 hexadecimal digits, as sha256sum prints them. Call it once.
  std::string finish();

 private:
  std::shared_ptr<evp_md_ctx_st> context_;
};

}  // namespace roundtrip

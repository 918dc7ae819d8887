// The options that `submit` and `run` share.
#pragma once

#include <string>
#include <vector>

#include "api/protocol/json.h"

namespace CLI {
class App;
}

namespace roundtrip {

class JobOptions {
 public:
  // The object must not move afterwards.
  void add_options(CLI::App& app);

  // The body of the submit request, with absolute paths and the contents of the files that options name.
  // Throws kInvalidInput for what the server would refuse.
  Json build_specification(const std::string& job) const;

 private:
  std::vector<std::string> inputs_;
  std::string file_list_path_;
  std::string manifest_path_;
  std::string closed_dates_path_;
  std::string excluded_accounts_path_;
  std::string through_accounts_path_;
  std::string exchange_rates_path_;
  Json fields_ = Json::object();
};

}  // namespace roundtrip

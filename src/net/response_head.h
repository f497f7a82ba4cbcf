// Reads the header of an HTTP response as leniently as curl does. A webhook's receiver may be a
// shell script, whose answer Beast's parser refuses though its meaning is plain.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace needlepoint::net {

class ResponseHead {
 public:
  enum class State : uint8_t { kUnfinished, kWhole, kNotHttp };

  // `bytes` are all that have come since the header began. If no more will, `is_all`, the header
  // needs no empty line at its end.
  State Read(std::string_view bytes, bool is_all);

  int status() const { return status_; }
  const std::map<std::string, std::string>& fields() const { return fields_; }  // In small letters.
  size_t size() const { return line_start_; }  // Of a whole header, in bytes.

 private:
  int status_ = 0;
  std::map<std::string, std::string> fields_;
  size_t line_start_ = 0;
  size_t searched_ = 0;  // For the end of that line.
};

}  // namespace needlepoint::net

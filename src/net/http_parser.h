// Reads one HTTP message from a peer that may send anything.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <map>
#include <string>

namespace needlepoint::net {

// Beast's own parser throws on a field of 64 KiB, and limits neither a trailer nor a header that
// comes one field at a time. This one reports every excess as an error code. Its buffer needs a
// maximum size too, for lines that never end.
template <bool IsRequest>
class HttpParser : public boost::beast::http::basic_parser<IsRequest> {
 public:
  // The header and the trailer share their limit.
  HttpParser(uint32_t max_header_bytes, size_t max_body_bytes)
      : header_room_(max_header_bytes), max_body_bytes_(max_body_bytes) {
    this->header_limit(max_header_bytes);
    this->body_limit(max_body_bytes);
  }

  // For a reader that empties `body` as it comes. The limit is then on what that holds.
  void AllowEndlessBody() { this->body_limit(UINT64_MAX); }

  std::string method;  // Of a request, like the target.
  std::string target;
  int status = 0;  // Of a response.
  int version = 11;
  std::map<std::string, std::string> headers;  // By name in small letters. Trailers are dropped.
  std::string body;

 private:
  using Text = boost::beast::string_view;
  using Error = boost::beast::error_code;

  void on_request_impl(boost::beast::http::verb, Text new_method, Text new_target, int new_version,
                       Error&) override {
    method = new_method;
    target = new_target;
    version = new_version;
  }

  void on_response_impl(int new_status, Text, int new_version, Error&) override {
    status = new_status;
    version = new_version;
  }

  void on_field_impl(boost::beast::http::field, Text name, Text value, Error& error) override {
    header_room_ -= std::ssize(name) + std::ssize(value) + std::ssize(Text(":\r\n"));
    if (header_room_ < 0) {
      error = boost::beast::http::error::header_limit;
    } else if (!this->is_header_done()) {
      headers[absl::AsciiStrToLower(std::string(name))] = value;
    }
  }

  void on_body_init_impl(const boost::optional<uint64_t>& length, Error&) override {
    // A server has many peers, and what they only announce must cost it nothing.
    if (!IsRequest && length && *length <= max_body_bytes_) body.reserve(*length);
  }

  size_t on_body_impl(Text bytes, Error& error) override {
    if (body.size() + bytes.size() > max_body_bytes_) {
      error = boost::beast::http::error::body_limit;
      return 0;
    }
    body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t, Text bytes, Error& error) override {
    return on_body_impl(bytes, error);
  }

  void on_header_impl(Error&) override {}
  void on_chunk_header_impl(uint64_t, Text, Error&) override {}
  void on_finish_impl(Error&) override {}

  int64_t header_room_;
  const size_t max_body_bytes_;
};

}  // namespace needlepoint::net

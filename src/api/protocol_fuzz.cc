// Takes the input as each kind of text that the API's server or client reads.
#include "api/access_control.h"
#include "api/protocol.h"
#include "api/sse_parser.h"
#include "api/token_routes.h"
#include "api/webhook_client.h"
#include "base/time_format.h"
#include "delivery/log.h"
#include "delivery/result_view.h"
#include "net/address.h"
#include "store/catalog.h"

namespace needlepoint::api {
namespace {

void AsChange(const std::string& text) {
  ParseTokenRequest(text).IgnoreError();
  const auto change = ParseChangeRequest(text);
  if (!change.ok()) return;
  CompileChangeRequest(*change).IgnoreError();
  const std::string written = FormatChangeRequest(*change);
  const auto again = ParseChangeRequest(written);
  NP_CHECK(again.ok() && FormatChangeRequest(*again) == written);
}

void AsReply(const std::string& text) {
  ParseError(400, text).IgnoreError();
  ParseAnswer(Json::parse(text, nullptr, /*allow_exceptions=*/false)).IgnoreError();
  SseParser().Feed(text);
}

void AsRecord(const std::string& text) {
  delivery::ResultView::Parse(text).IgnoreError();
  SeesLine({.label = "a", .label_value = "b"}, text);
  store::ParseCatalog(text).IgnoreError();
}

void AsReceiversAnswer(const std::string& text) {
  RetryAfter({.headers = {{"retry-after", text}, {"date", text}}}, 0);
  const size_t gap = text.find('\n');
  const WebhookUrl usual{.host = "example.com", .port = 80, .target = "/a/b?c"};
  const std::optional<WebhookUrl> to =
      ResolveLocation(ParseWebhookUrl(text.substr(0, gap)).value_or(usual), text.substr(gap + 1));
  NP_CHECK(!to || (to->Origin() + to->target).find_first_of(" \r\n") == std::string::npos);
}

void AsParameter(const std::string& text) {
  delivery::Position::Parse(text).IgnoreError();
  net::Address::Parse(text).IgnoreError();
  ParseDuration(text);
  ParseInstant(text);
}

}  // namespace
}  // namespace needlepoint::api

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string text(data, size);
  needlepoint::api::AsChange(text);
  needlepoint::api::AsReply(text);
  needlepoint::api::AsRecord(text);
  needlepoint::api::AsReceiversAnswer(text);
  needlepoint::api::AsParameter(text);
  return 0;
}

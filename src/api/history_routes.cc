#include "api/history_routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include "api/access_control.h"
#include "archive/history.h"
#include "archive/key_filter.h"
#include "base/time_format.h"
#include "delivery/look_up.h"

namespace needlepoint::api {
namespace {

using archive::HistoryCursor;
using archive::HistoryPage;

absl::StatusOr<HistoryCursor> CursorOf(const control::Context& context, const Call& call) {
  if (call.parameters.contains("after")) return HistoryCursor::Parse(call.Parameter("after"));
  if (!call.parameters.contains("from")) return BadInput("`from` is needed, such as from=2h");
  const Nanos now = context.environment.Now();
  const std::string to = call.parameters.contains("to") ? call.Parameter("to") : "0s";
  NP_ASSIGN_OR_RETURN(const Window first,
                      ParseTime(call.Parameter("from"), now, context.WindowLength()));
  NP_ASSIGN_OR_RETURN(const Window last, ParseTime(to, now, context.WindowLength()));
  if (first > last) {
    return BadInput("`from` is later than `to`; the cluster's time is {}",
                    FormatInstant(now / kSecond * kSecond));
  }
  return HistoryCursor::Of(first, last);
}

Reply PageReply(HistoryPage page, bool events, const std::optional<std::string>& key,
                Nanos window_length, const control::Caller& caller) {
  std::erase_if(page.lines, [&](const std::string& line) { return !SeesLine(caller, line); });
  absl::StatusOr<std::vector<std::string>> lines = std::move(page.lines);
  if (key) {
    lines = events ? archive::EventsForKey(*std::move(lines), *key)
                   : archive::ResultsForKey(*std::move(lines), *key);
  }
  if (!lines.ok()) return Reply::Error(lines.status());
  const auto instant = [&](Window window) { return Json(FormatInstant(window * window_length)); };
  Json lost = Json::array();
  for (const archive::Span& span : page.lost) {
    lost.push_back({{"from", instant(span.lower())}, {"until", instant(span.upper())}});
  }
  return {.body = fmt::format("{{\"next\":{},\"kept_from\":{},\"lost\":{},\"items\":[\n{}{}]}}\n",
                              Dump(page.next ? Json(page.next->ToString()) : Json()),
                              Dump(page.kept_from ? instant(*page.kept_from) : Json()), Dump(lost),
                              absl::StrJoin(*lines, ",\n"), lines->empty() ? "" : "\n")};
}

}  // namespace

absl::StatusOr<Window> ParseTime(const std::string& text, Nanos now, Nanos window_length) {
  if (Window window = 0; absl::SimpleAtoi(text, &window) && window >= 0) return window;
  std::optional<Nanos> instant = ParseInstant(text);
  if (const std::optional<Nanos> age = ParseDuration(text); age >= 0) instant = now - *age;
  if (instant) return std::max<Nanos>(*instant, 0) / window_length;
  return BadInput(
      "`{}` is not a time such as 2027-01-05T10:40:00Z, an age such as 2h or 7d, or a window "
      "number",
      text);
}

void AnswerHistory(planner::PlannerNode& node, delivery::Feed& feed, const Call& call,
                   const Respond& respond) {
  const control::Context& context = node.context();
  const bool events = feed.log().HoldsEvents();
  const std::set<std::string> queries = call.Parameters("query");
  if (!events && queries.size() != 1) return respond(Reply::Error(BadInput("name one `query`")));
  const absl::StatusOr<HistoryCursor> cursor = CursorOf(context, call);
  if (!cursor.ok()) return respond(Reply::Error(cursor.status()));
  std::optional<std::string> key;
  if (call.parameters.contains("key")) key = call.Parameter("key");
  archive::ReadHistory(context, node.archive(), {feed, queries, *cursor},
                       [=, &context](absl::StatusOr<HistoryPage> page) {
                         if (!page.ok()) return respond(Reply::Error(page.status()));
                         context.ComputeApart(
                             archive::kReadingLane,
                             std::bind_front(PageReply, *std::move(page), events, key,
                                             context.WindowLength(), call.caller),
                             respond);
                       });
}

namespace {

void FindResultOf(planner::PlannerNode& node, const std::string& query,
                  std::optional<Window> window, const control::Callback<std::string>& done) {
  const auto take_page = [=](absl::StatusOr<HistoryPage> page) {
    if (!page.ok()) return done(page.status());
    if (!page->lines.empty()) return done(std::move(page->lines[0]));
    if (page->kept_from) return done(delivery::PastRetention(*window, *page->kept_from));
    done(page->lost.empty()
             ? absl::NotFoundError(fmt::format("{} has no result for window {}", query, *window))
             : absl::OutOfRangeError(fmt::format("no planner has archived window {}", *window)));
  };
  const auto read_history = [=, &node](Window at) {
    archive::ReadHistory(node.context(), node.archive(),
                         {node.results(), {query}, HistoryCursor::Of(at, at)}, take_page);
  };
  if (window && contains(node.archive().Undone(), *window)) return read_history(*window);
  delivery::LookUpResult(node.context().store, query, window,
                         [=](absl::StatusOr<std::string> line) {
                           if (!window || !absl::IsOutOfRange(line.status()))
                             return done(std::move(line));
                           read_history(*window);
                         });
}

}  // namespace

void FindResult(planner::PlannerNode& node, const std::string& query, std::optional<Window> window,
                const control::Callback<std::string>& done) {
  FindResultOf(node, query, window, [=, &node](absl::StatusOr<std::string> line) {
    const control::SharedSnapshot& latest = node.latest().Cached();
    const auto* running = latest ? control::FindQuery(*latest->plan, query) : nullptr;
    if (!absl::IsNotFound(line.status()) || running == nullptr || !running->split.period.IsLong())
      return done(std::move(line));
    // Its latest result may be past the retention.
    const Period period = running->split.period;
    const Window last = period.LastThrough(node.results().SettledAt(INT64_MAX) - 1);
    if (!window && last < running->first_window) return done(std::move(line));
    FindResultOf(node, query, period.LastOf(window.value_or(last)), done);
  });
}

}  // namespace needlepoint::api

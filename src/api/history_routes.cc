#include "api/history_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include "api/access_control.h"
#include "api/step_rules.h"
#include "archive/begun_by.h"
#include "archive/history.h"
#include "archive/key_filter.h"
#include "base/time_format.h"
#include "delivery/look_up.h"
#include "delivery/typed_key.h"
#include "packet/prefix.h"

namespace needlepoint::api {
namespace {

using archive::HistoryCursor;
using archive::HistoryPage;

constexpr char kRangeMark = '~';
constexpr Window kClockSlackWindows = 100;
constexpr Window kWindowsUntilDue = 3;  // From a window's start, with time to spare.

// A long window is stored under its end, so the cursor may reach past the time that was asked for.
struct HistoryRange {
  std::string ToString() const {
    return cursor.ToString() + (begun_by ? fmt::format("{}{}", kRangeMark, *begun_by) : "");
  }

  HistoryCursor cursor;
  std::optional<Window> begun_by;  // Then only the windows that had begun by this one are wanted.
};

// The last window under which one that covers this one can be stored.
Window LastToCover(const control::Context& context, Window window) {
  const Window now = context.WindowAt(context.environment.Now());
  return window >= now ? window : std::min(now, window + context.WindowAt(kLongestQueryWindow));
}

absl::StatusOr<HistoryRange> ParseRange(const std::string& text) {
  const size_t mark = text.find(kRangeMark);
  HistoryRange range;
  Window begun_by = 0;
  if (mark != std::string::npos && absl::SimpleAtoi(text.substr(mark + 1), &begun_by))
    range.begun_by = begun_by;
  NP_ASSIGN_OR_RETURN(range.cursor,
                      HistoryCursor::Parse(range.begun_by ? text.substr(0, mark) : text));
  if (range.begun_by >= range.cursor.last) range.begun_by.reset();
  return range;
}

absl::StatusOr<HistoryRange> RangeOf(const control::Context& context, const Call& call) {
  if (call.parameters.contains("after")) return ParseRange(call.Parameter("after"));
  if (!call.parameters.contains("from")) return BadInput("`from` is needed, such as from=2h");
  const Nanos now = context.environment.Now();
  const std::string to = call.parameters.contains("to") ? call.Parameter("to") : "0s";
  NP_ASSIGN_OR_RETURN(const Window first,
                      ParseTime(call.Parameter("from"), now, context.WindowLength()));
  NP_ASSIGN_OR_RETURN(const Window last, ParseTime(to, now, context.WindowLength()));
  if (first > std::min(last, context.WindowAt(now) + kClockSlackWindows)) {
    return BadInput("`from` is {}; the cluster's time is {}",
                    first > last ? "later than `to`" : "in the future",
                    FormatInstant(now / kSecond * kSecond));
  }
  // A number means a result's own `window`, so that ranges of numbers never share a result.
  const Window reach =
      std::ranges::all_of(to, absl::ascii_isdigit) ? last : LastToCover(context, last);
  return HistoryRange{HistoryCursor::Of(first, reach),
                      reach > last ? std::optional(last) : std::nullopt};
}

// From 2001 to 2096, in seconds or in milliseconds.
bool LooksLikeUnixTime(int64_t number) {
  const auto is_seconds = [](int64_t n) { return n >= 1'000'000'000 && n < 4'000'000'000; };
  return is_seconds(number) || is_seconds(number / 1'000);
}

// The key that a request asks for, and what may show that it fits some result of the query.
struct AskedKey {
  // Each page is narrowed alone, so another version's results may be on an earlier or a later one.
  bool MayFitOutside(const HistoryPage& page) const {
    if (fits_running) return true;
    if (page.lines.empty() || !delivery::CheckKeyOfAnyQuery(text).ok()) return false;
    const auto version_of = [](const std::string& line) {
      const Json result = Json::parse(line, nullptr, /*allow_exceptions=*/false);
      return result.contains("version") ? result["version"] : Json();
    };
    if (follows_a_page && (text.find('=') != text.npos || version_of(page.lines.front()) != 1))
      return true;
    // No page has checked any other key yet, and it is more likely to be mistyped.
    return page.next && ParsePrefix(text) && version_of(page.lines.back()) != running_version;
  }

  std::string text;
  bool follows_a_page = false;
  bool fits_running = false;
  int64_t running_version = 0;
  absl::Status fit_of_named;
};

std::vector<query::Column> KeyColumnsOf(const allocate::AllocatedQuery& query) {
  std::vector<query::Column> columns = query.split.steps.back().columns;
  std::erase_if(columns, [](const query::Column& column) { return column.is_value; });
  return columns;
}

// Fails if the key fits none of the named queries, and they have had no other version.
absl::Status FitNamedQueries(const control::SharedSnapshot& latest, const Call& call) {
  const std::string text = call.Parameter("key");
  absl::Status misfit;
  for (const std::string& name : call.Parameters("query")) {
    const auto* running = latest ? control::FindQuery(*latest->plan, name) : nullptr;
    if (running == nullptr || running->version != 1 || !call.caller.Sees(running->labels))
      return absl::OkStatus();
    misfit = delivery::ReadingsOfKey(KeyColumnsOf(*running), text).status();
    if (misfit.ok()) break;
  }
  return misfit;
}

AskedKey KeyAskedOf(const control::SharedSnapshot& latest, const Call& call) {
  AskedKey key{call.Parameter("key"), call.parameters.contains("after")};
  key.fit_of_named = FitNamedQueries(latest, call);
  const auto* running =
      latest ? control::FindQuery(*latest->plan, call.Parameter("query")) : nullptr;
  if (running == nullptr) return key;
  const std::vector<query::Column> columns = KeyColumnsOf(*running);
  key.fits_running = !columns.empty() && delivery::ReadingsOfKey(columns, key.text).ok();
  key.running_version = running->version;
  return key;
}

// What only the first page of results tells, for a client that adds them up.
struct Outline {
  // Each is followed by a comma.
  std::string Fields() const {
    std::string fields =
        fmt::format(R"("from":"{}","until":"{}",)", FormatInstant(from), FormatInstant(until));
    const std::optional<StepRules> rules = text.empty() ? std::nullopt : StepRulesOf(text);
    if (!rules) return fields;
    const Json running = {{"version", version},
                          {"sums", rules->sums.value_or(std::set<std::string>())},
                          {"not_sums", rules->not_sums},
                          {"keys_repeat", rules->keys_repeat}};
    return fields + fmt::format(R"("running":{},)", Dump(running));
  }

  Nanos from = 0;
  Nanos until = 0;  // No later than the results that are due.
  std::string text;
  int64_t version = 0;
  control::SharedSnapshot keeps_tables;
};

Outline OutlineOf(planner::PlannerNode& node, const Call& call, const HistoryRange& range) {
  const control::Context& context = node.context();
  const Timeline& timeline = context.cluster.timeline;
  Window due = node.calendar().Current() - kWindowsUntilDue;
  if (!timeline.stretches.empty()) due = std::min(due - 1, timeline.stretches.back().last) + 1;
  due = std::max(due, node.results().SettledAt(INT64_MAX));
  const Window end = std::min(range.begun_by.value_or(range.cursor.last), due - 1) + 1;
  Outline outline{range.cursor.first * context.WindowLength(),
                  std::max(end, range.cursor.first) * context.WindowLength()};
  const control::SharedSnapshot& latest = outline.keeps_tables = node.latest().Cached();
  const auto* running =
      latest ? control::FindQuery(*latest->plan, call.Parameter("query")) : nullptr;
  if (running == nullptr || !call.caller.Sees(running->labels)) return outline;
  outline.text = running->text;
  outline.version = running->version;
  return outline;
}

Reply PageReply(HistoryPage page, const std::optional<Outline>& outline,
                std::optional<Window> begun_by, bool events, const std::optional<AskedKey>& key,
                Nanos window_length, const control::Caller& caller) {
  if (begun_by) KeepBegunBy(*begun_by, events, window_length, page);
  std::erase_if(page.lines, [&](const std::string& line) { return !SeesLine(caller, line); });
  const bool key_fits = key && !events && key->MayFitOutside(page);
  absl::StatusOr<std::vector<std::string>> lines = std::move(page.lines);
  if (key) {
    lines = events ? archive::EventsForKey(*std::move(lines), key->text)
                   : archive::ResultsForKey(*std::move(lines), key->text, key_fits);
  }
  if (!lines.ok()) return Reply::Error(lines.status());
  // That would read as "no alerts". A restore may have undone a version that the key does fit.
  if (events && key && !key->fit_of_named.ok() && !key->follows_a_page && lines->empty())
    return Reply::Error(key->fit_of_named);
  const auto instant = [&](Window window) { return Json(FormatInstant(window * window_length)); };
  Json lost = Json::array();
  for (const archive::Span& span : page.lost) {
    lost.push_back({{"from", instant(span.lower())}, {"until", instant(span.upper())}});
  }
  return {.body = fmt::format(
              "{{\"next\":{},\"kept_from\":{},\"lost\":{},{}\"items\":[\n{}{}]}}\n",
              Dump(page.next ? Json(HistoryRange{*page.next, begun_by}.ToString()) : Json()),
              Dump(page.kept_from ? instant(*page.kept_from) : Json()), Dump(lost),
              outline ? outline->Fields() : "", absl::StrJoin(*lines, ",\n"),
              lines->empty() ? "" : "\n")};
}

}  // namespace

absl::StatusOr<Window> ParseTime(const std::string& text, Nanos now, Nanos window_length) {
  if (Window window = 0; absl::SimpleAtoi(text, &window) && window >= 0) {
    constexpr Nanos kYear = 365 * 24 * 3'600 * kSecond;
    if (window <= (now + kYear) / window_length || !LooksLikeUnixTime(window)) return window;
    return BadInput(
        "a number is a window, and {} is years ahead; write a Unix time as in 2027-01-05T10:40:00Z",
        window);
  }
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
  const absl::StatusOr<HistoryRange> range = RangeOf(context, call);
  if (!range.ok()) return respond(Reply::Error(range.status()));
  std::optional<AskedKey> key;
  if (call.parameters.contains("key")) {
    const std::string text = call.Parameter("key");
    const absl::Status valid =
        events ? delivery::CheckKeyOfAnyQuery(text) : delivery::CheckSizeOfKey(text);
    if (!valid.ok()) return respond(Reply::Error(valid));
    key = KeyAskedOf(node.latest().Cached(), call);
  }
  std::optional<Outline> outline;
  if (!events && !call.parameters.contains("after")) outline = OutlineOf(node, call, *range);
  archive::ReadHistory(context, node.archive(), {feed, queries, range->cursor},
                       [=, &context](absl::StatusOr<HistoryPage> page) {
                         if (!page.ok()) return respond(Reply::Error(page.status()));
                         context.ComputeApart(
                             archive::kReadingLane,
                             std::bind_front(PageReply, *std::move(page), outline, range->begun_by,
                                             events, key, context.WindowLength(), call.caller),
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

// The query's first result from the cursor on, if it covers the window; or else `none`.
void FindCovering(planner::PlannerNode& node, const std::string& query, Window window,
                  HistoryCursor cursor, const absl::Status& none,
                  const control::Callback<std::string>& done) {
  const auto take = [=, &node](absl::StatusOr<HistoryPage> page) {
    if (!page.ok()) return done(page.status());
    if (page->lines.empty() && page->next)
      return FindCovering(node, query, window, *page->next, none, done);
    if (page->lines.empty() ||
        !archive::HadBegunBy(page->lines[0], window, node.context().WindowLength()))
      return done(none);
    done(std::move(page->lines[0]));
  };
  archive::ReadHistory(node.context(), node.archive(), {node.results(), {query}, cursor}, take);
}

}  // namespace

void FindResult(planner::PlannerNode& node, const std::string& query, std::optional<Window> window,
                const control::Callback<std::string>& done) {
  FindResultOf(node, query, window, [=, &node](absl::StatusOr<std::string> line) {
    if (!absl::IsNotFound(line.status())) return done(std::move(line));
    if (window) {
      const Window last = LastToCover(node.context(), *window);
      if (last == *window) return done(std::move(line));
      return FindCovering(node, query, *window, HistoryCursor::Of(*window, last), line.status(),
                          done);
    }
    const control::SharedSnapshot& latest = node.latest().Cached();
    const auto* running = latest ? control::FindQuery(*latest->plan, query) : nullptr;
    if (running == nullptr || !running->split.period.IsLong()) return done(std::move(line));
    // Its latest result may be past the retention.
    const Period period = running->split.period;
    const Window last = period.LastThrough(node.results().SettledAt(INT64_MAX) - 1);
    if (last < running->first_window) return done(std::move(line));
    FindResultOf(node, query, last, done);
  });
}

}  // namespace needlepoint::api

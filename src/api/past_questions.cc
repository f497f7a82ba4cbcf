#include "api/past_questions.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "api/history_routes.h"
#include "api/limits.h"
#include "api/request_compiler.h"
#include "base/process.h"
#include "base/time_format.h"
#include "control/token_nets.h"
#include "query/table.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kLongestResultWait = 500 * kMillisecond;
constexpr size_t kPageOfResultsBytes = 1 << 20;
constexpr size_t kMostTableBytesOfQuestion = 48 << 20;  // Compressed. One message holds them.
constexpr Window kUsageLifeWindows = 3;

absl::StatusOr<std::optional<int64_t>> CountIn(const Call& call, const std::string& name,
                                               int64_t least) {
  if (!call.parameters.contains(name)) return std::nullopt;
  if (int64_t count = 0; absl::SimpleAtoi(call.Parameter(name), &count) && count >= least)
    return count;
  return BadInput("`{}` must be a number from {} on", name, least);
}

// All but its query.
absl::StatusOr<past::Request> RequestIn(const Call& call, const control::Context& context) {
  if (!call.parameters.contains("from")) return BadInput("`from` is needed, such as from=10m");
  const auto window_in = [&, now = context.environment.Now()](const std::string& name) {
    return ParseTime(call.Parameter(name), now, context.WindowLength());
  };
  past::Request request;
  NP_ASSIGN_OR_RETURN(request.from, window_in("from"));
  if (call.parameters.contains("to")) {
    NP_ASSIGN_OR_RETURN(request.to, window_in("to"));
  }
  NP_ASSIGN_OR_RETURN(request.count, CountIn(call, "windows", 1));
  NP_ASSIGN_OR_RETURN(const std::optional<int64_t> one_in, CountIn(call, "one_in", 1));
  request.one_in = one_in.value_or(1);
  if (call.parameters.contains("total") &&
      !absl::SimpleAtob(call.Parameter("total"), &request.total))
    return BadInput("`total` must be true or false");
  return request;
}

absl::StatusOr<std::shared_ptr<const past::Question>> MakeQuestion(
    past::Request request, const control::Request& body, const control::Caller& caller,
    const runtime::Cluster& cluster, const control::SharedSnapshot& latest, Window now,
    const archive::Windows& undone) {
  if (body.changes.size() != 1 || !body.changes[0].query)
    return BadInput("the sources must hold one query, and the body nothing else");
  request.query = *body.changes[0].query;
  NP_RETURN_IF_ERROR(control::TokenNets(caller).Check(request.query));
  size_t table_bytes = 0;
  size_t table_memory = 0;
  for (const query::TableRef& table : request.query.tables) {
    table_bytes += table->packed().size();
    table_memory += table->BytesInMemory();
  }
  if (table_bytes > kMostTableBytesOfQuestion || table_memory > query::kMaxTableBytesOfSwitch) {
    return BadInput(
        "its tables may take at most {} bytes when compressed, and {} of each switch's memory; "
        "leave out the columns that it does not read",
        kMostTableBytesOfQuestion, query::kMaxTableBytesOfSwitch);
  }
  if (latest->plan->members.level < protocol::kRecordingLevel)
    return BadInput("the cluster's older nodes have no recording: finish the upgrade first");
  if (cluster.config.recording_bytes == 0)
    return BadInput("nothing is recorded, as `bytes` under [recording] is 0");
  std::vector<protocol::WindowSpan> spans;
  for (const archive::Span& span : undone) spans.push_back({span.lower(), span.upper() - 1});
  return past::Question::Make(std::move(request), cluster.config, cluster.timeline, now,
                              latest->plan->members, latest->plan->drains, latest->plan->from,
                              std::move(spans));
}

Reply PageOfResults(const past::Inquiry& inquiry, bool& is_last) {
  std::string results;
  size_t count = 0;
  for (; count < inquiry.lines().size() && results.size() < kPageOfResultsBytes; ++count)
    (results += count > 0 ? ",\n" : "") += inquiry.lines()[count];
  const past::Inquiry::Progress progress = inquiry.progress();
  is_last = inquiry.IsDone() && count == inquiry.lines().size();
  const Json next = is_last ? Json() : Json(inquiry.first_held() + static_cast<int64_t>(count));
  return {.body = fmt::format(R"({{"next":{},"windows":{},"windows_done":{},"tuples":{},)"
                              "\"awaits_budget\":{},\"items\":[\n{}{}]}}\n",
                              Dump(next), progress.windows, progress.windows_done, progress.tuples,
                              progress.awaits_budget, results, count > 0 ? "\n" : "")};
}

}  // namespace

PastQuestions::PastQuestions(planner::PlannerNode& node)
    : node_(node),
      allowance_(std::make_shared<past::Allowance>([this] { return SpareTuplesPerSecond(); })) {
  node.OnRecordingReport([this](uint32_t from, protocol::RecordingReport& report) {
    for (const auto& [id, open] : open_) open.inquiry->Receive(from, report);
  });
}

// Each planner has an equal part of what the stream nodes' busiest seconds have lately left.
int64_t PastQuestions::SpareTuplesPerSecond() const {
  const Config& config = node_.context().cluster.config;
  const control::SharedSnapshot& latest = node_.latest().Cached();
  int64_t spare = latest ? plan::ConfigFor(config, latest->plan->members).budget : 0;
  const Window recent = node_.calendar().Current() - kUsageLifeWindows;
  for (const auto& [index, usage] : node_.usage().nodes)
    spare -= usage.window >= recent ? usage.peak_tuples_per_second : 0;
  return std::max<int64_t>(spare, 0) / std::max<int64_t>(config.planner_nodes, 1);
}

Nanos PastQuestions::Lasting(Nanos real_time) const {
  return static_cast<Nanos>(static_cast<double>(real_time) * node_.context().cluster.speed);
}

absl::Status PastQuestions::CheckRoomFor(const control::Caller& caller) const {
  size_t of_token = 0;
  size_t of_kind = 0;
  for (const auto& [id, open] : open_) {
    if (open.is_read_out) continue;
    of_token += IsSameToken(open.caller, caller) ? 1 : 0;
    of_kind += open.caller.IsLimited() == caller.IsLimited() ? 1 : 0;
  }
  const size_t most = caller.IsLimited() ? kMaxQuestionsOfToken : kMaxQuestionsOfKind;
  if (of_token < most && of_kind < kMaxQuestionsOfKind) return absl::OkStatus();
  return absl::UnavailableError("too many questions about the past at once");
}

void PastQuestions::Ask(const Call& call, const Respond& respond) {
  const control::Context& context = node_.context();
  const absl::StatusOr<past::Request> request = RequestIn(call, context);
  if (!request.ok()) return respond(Reply::Error(request.status()));
  if (const absl::Status room = CheckRoomFor(call.caller); !room.ok())
    return respond(Reply::Error(429, room));
  const auto begin = OrFail<std::shared_ptr<const past::Question>>(
      respond,
      [this, respond, caller = call.caller](std::shared_ptr<const past::Question> question) {
        respond(Begin(caller, std::move(question)));
      });
  const auto make = [=, this, &context, caller = call.caller, now = node_.calendar().Current(),
                     undone = node_.archive().Undone()](control::Request body) {
    node_.latest().Read(OrFail<control::SharedSnapshot>(
        respond, [=, &context](const control::SharedSnapshot& latest) {
          context.Compute(std::bind_front(MakeQuestion, *request, body, caller, context.cluster,
                                          latest, now, undone),
                          begin);
        }));
  };
  CompileBody(context, node_.latest(), call, OrFail<control::Request>(respond, make));
}

Reply PastQuestions::Begin(const control::Caller& caller,
                           std::shared_ptr<const past::Question> question) {
  if (const absl::Status room = CheckRoomFor(caller); !room.ok()) return Reply::Error(429, room);
  runtime::Environment& environment = node_.context().environment;
  const std::string id = fmt::format("{:016x}", environment.Random());
  Json answer = {{"id", id},
                 {"first_window", question->first},
                 {"last_window", question->FirstOf(question->spans) - 1}};
  if (question->starts_late)
    answer["begins"] = FormatInstant(question->first * question->window_length);
  const auto inquiry = std::make_shared<past::Inquiry>(std::move(question), environment, allowance_,
                                                       YieldToOtherThreads);
  open_[id] = {caller, inquiry, environment.Steady()};
  inquiry->Start();
  Expire(id);
  return Reply::Of(answer);
}

void PastQuestions::Expire(const std::string& id) {
  runtime::Environment& environment = node_.context().environment;
  if (!open_.contains(id) || environment.Steady() - open_.at(id).read > Lasting(kQuestionLife)) {
    open_.erase(id);
    return;
  }
  environment.After(Lasting(control::kBeat), [this, id] { Expire(id); });
}

Reply PastQuestions::PageOf(const std::string& id) {
  const auto open = open_.find(id);
  if (open != open_.end()) return PageOfResults(*open->second.inquiry, open->second.is_read_out);
  return Reply::Error(
      absl::NotFoundError("the question has expired, or its switches have changed; ask it again"));
}

void PastQuestions::Read(const Call& call, const Respond& respond) {
  const auto found = open_.find(call.Parameter("id"));
  if (found == open_.end() || !IsSameToken(found->second.caller, call.caller))
    return respond(
        Reply::Error(absl::NotFoundError("this planner has no such question; ask it again")));
  const absl::StatusOr<std::optional<int64_t>> after = CountIn(call, "after", 0);
  if (!after.ok()) return respond(Reply::Error(after.status()));
  runtime::Environment& environment = node_.context().environment;
  if (!found->second.is_read_out) found->second.read = environment.Steady();
  const std::shared_ptr<past::Inquiry> inquiry = found->second.inquiry;
  const int64_t first = after->value_or(0);
  if (first < inquiry->first_held() || first > inquiry->first_held() + std::ssize(inquiry->lines()))
    return respond(Reply::Error(BadInput("`after` must be the `next` of the latest page")));
  inquiry->Release(first);
  const auto answer = [this, id = found->first, respond,
                       looks_ahead = inquiry->question().looks_ahead,
                       answered = std::make_shared<bool>()] {
    if (std::exchange(*answered, true)) return;
    if (!looks_ahead) return respond(PageOf(id));
    node_.latest().Read(OrFail<control::SharedSnapshot>(
        respond, [this, id, respond](const control::SharedSnapshot& latest) {
          const allocate::Allocation& plan = *latest->plan;
          const auto open = open_.find(id);
          if (open != open_.end() &&
              !open->second.inquiry->question().HoldsUnder(plan.members, plan.drains, plan.from))
            open_.erase(open);
          respond(PageOf(id));
        }));
  };
  if (!inquiry->lines().empty() || inquiry->IsDone()) return answer();
  inquiry->OnChange(answer);
  environment.After(Lasting(kLongestResultWait), answer);
}

}  // namespace needlepoint::api

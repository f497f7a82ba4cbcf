#include "node/old_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "protocol/level.h"

namespace needlepoint::node {
namespace {

constexpr Nanos kTrialPatience = 30 * kSecond;

bool HasOneThread() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task")) == 1;
}

void AnswerQuestions(RestartLink& link, const switches::Archive::Holdings& held) {
  while (const std::optional<restart::Message> message = link.Receive(kNever)) {
    const auto* question = std::get_if<restart::Question>(&*message);
    if (question == nullptr) continue;
    emulator::Snapshot& snapshot = question->long_table
                                       ? *held.long_tables.at(*question->long_table).second.snapshot
                                       : *held.windows.at(question->window).snapshot;
    if (question->partial) snapshot.MarkPartial();
    link.Send(restart::Reply{snapshot.Answer(question->ask)});
  }
}

}  // namespace

void OldProcess::Serve(Participant& self, uint32_t index, uint32_t seat, switches::SwitchNode& node,
                       const std::shared_ptr<past::Agent>& recorder) {
  self_ = &self;
  node_ = &node;
  recorder_ = recorder;
  index_ = index;
  opening_.seat = seat;
  restarting_ = false;
  trial_.reset();
  self.OnRestart([this](bool hurried) {
    hurried_ = hurried;
    return restarting_ ? absl::OkStatus() : Begin();
  });
  // The processes that came before this one are its children.
  self.loop().Every(kSecond, [this] {
    if (!trial_) waitpid(-1, nullptr, WNOHANG);
  });
}

absl::Status OldProcess::Begin() {
  NP_ASSIGN_OR_RETURN(opening_.place, restart::DescribePlace(self_->cluster(), index_));
  NP_ASSIGN_OR_RETURN(trial_,
                      Process::Start({{Relaunch::Program(), "switch", "--id=any", kFollowsOption,
                                       std::to_string(protocol::BuildLevel())}}));
  trial_began_ = net::SteadyNow();
  restarting_ = true;
  self_->loop().After(0, [this] { Tick(); });
  return absl::OkStatus();
}

void OldProcess::Tick() {
  if (trial_) {
    if (const absl::Status checked = CheckTrial(); !checked.ok())
      GiveUp(std::string(checked.message()));
  } else {
    while (const std::optional<restart::Message> message = link_.Receive()) Hear(*message);
    if (!link_.is_open()) GiveUp("the new process does not answer");
    if (offer_ && node_->Accepts(*offer_, hurried_)) return HandOver(offer_->window);
  }
  if (restarting_) self_->loop().After(restart::TickOf(self_->cluster()), [this] { Tick(); });
}

absl::Status OldProcess::CheckTrial() {
  const std::optional<Exit> exit = trial_ ? trial_->Poll() : std::nullopt;
  const bool is_idle = exit && RestRecorder(true);
  if (net::SteadyNow() - trial_began_ > kTrialPatience) {
    return absl::DeadlineExceededError(exit && !is_idle
                                           ? "the disk of the recording does not answer"
                                           : "the new process could not be started in time");
  }
  if (!exit) return absl::OkStatus();
  if (exit->status != 0 || exit->signal != 0) {
    return BadInput("{} does not start, or speaks another protocol", Relaunch::Program());
  }
  // A child has only the thread that forked. Counting stops while the others end, so those that may
  // take long are waited for first, as is one that looks up a name.
  if (!is_idle) return absl::OkStatus();
  self_->loop().EndThreads();
  if (!HasOneThread()) return absl::OkStatus();
  trial_.reset();
  if (has_successor_) {
    link_.Send(restart::Retry{});
  } else {
    NP_RETURN_IF_ERROR(Fork());
  }
  RestRecorder(false);
  Open();
  return absl::OkStatus();
}

bool OldProcess::RestRecorder(bool rests) {
  const std::shared_ptr<past::Agent> recorder = recorder_.lock();
  if (recorder) recorder->Rest(rests);
  return !recorder || recorder->IsIdle();
}

absl::Status OldProcess::Fork() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) return SystemError("socketpair");
  Descriptor own(ends[0]);
  const Descriptor other(ends[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return SystemError("cannot fork");
  if (child > 0) {
    const absl::Status failure = relaunch_.Run(other.number(), self_->ListeningSocket());
    spdlog::error("{}", std::string(failure.message()));
    _exit(EXIT_FAILURE);
  }
  // Whoever ends the switch knows only the parent.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(EXIT_FAILURE);
  has_successor_ = true;
  link_ = RestartLink(std::move(own));
  return absl::OkStatus();
}

void OldProcess::Open() {
  spdlog::info("restarting: the old program goes on as process {} meanwhile", getpid());
  link_.Send(opening_);
  node_->ShareFocus([this](const protocol::Committed& focus) { link_.Send(focus); });
}

void OldProcess::Hear(const restart::Message& message) {
  if (const auto* offer = std::get_if<switches::Offer>(&message)) offer_ = *offer;
  if (const auto* failure = std::get_if<restart::Failure>(&message)) GiveUp(failure->why);
}

void OldProcess::HandOver(Window from) {
  self_->HangUp();
  self_->loop().Stop(absl::CancelledError("the new process has taken over"));
  switches::Archive::Holdings held = node_->Yield();
  restart::Consent consent{.from = from, .keys = std::move(held.keys)};
  for (const auto& [window, sealed] : held.windows) {
    consent.windows[window] = {sealed.plan_from, sealed.counting_since, sealed.snapshot->Bytes()};
  }
  for (const auto& [window, table] : held.long_tables)
    consent.long_tables.push_back({window, table.views, table.kept_for, table.snapshot->Bytes()});
  link_.Send(consent);
  // Closing a capture takes longer than a question can wait.
  answering_ = std::jthread(AnswerQuestions, std::ref(link_), std::move(held));
}

void OldProcess::GiveUp(std::string_view why) {
  spdlog::error("the restart is called off, and the old program goes on: {}", why);
  self_->MarkRestartFailed(why);
  node_->ShareFocus(nullptr);
  RestRecorder(false);
  restarting_ = false;
  trial_.reset();
  offer_.reset();
}

void OldProcess::AwaitRelease() {
  if (answering_.joinable()) answering_.join();
}

}  // namespace needlepoint::node

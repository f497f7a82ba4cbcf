#include "node/new_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "live/live_source.h"

namespace needlepoint::node {
namespace {

constexpr Nanos kLeastRestartPatience = 60 * kSecond;
constexpr uint32_t kFirstIdLevel = 3;
constexpr Window kWindowsToRestart = 8;
constexpr int kPeriodsToRestart = 2;  // More, of the longest that a table has.
// The switch reads no packet while it waits for an answer.
constexpr Nanos kReplyPatience = kSecond;

// A window that the old process holds. That ends when the last of these has gone.
class HeldByOldProcess final : public emulator::Snapshot {
 public:
  HeldByOldProcess(std::shared_ptr<RestartLink> link, restart::Question about, int64_t bytes)
      : link_(std::move(link)), question_(std::move(about)), bytes_(bytes) {}

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    question_.ask = ask;
    link_->Send(question_);
    std::optional<restart::Message> message = link_->Receive(kReplyPatience);
    if (auto* reply = message ? std::get_if<restart::Reply>(&*message) : nullptr)
      return std::move(reply->section);
    link_->Close();  // A late reply would pass for the next question's.
    return program::Section{.state = program::Section::State::kUnknown};
  }
  void MarkPartial() override { question_.partial = true; }
  int64_t Bytes() const override { return bytes_; }

 private:
  const std::shared_ptr<RestartLink> link_;
  restart::Question question_;
  const int64_t bytes_;
};

}  // namespace

absl::Status CheckKeysStay(const plan::Members& members, uint32_t seat) {
  const auto& switches = members.topology.switches;
  const auto first = std::ranges::find(switches, switches[seat].name, &Topology::Switch::name);
  if (members.level >= kFirstIdLevel || first == switches.begin() + seat) return absl::OkStatus();
  return BadInput(
      "it has had another address or site, so its upgrade needs a plain restart: stop its process, "
      "and start the new release");
}

NewProcess::NewProcess(Relaunch& relaunch) : relaunch_(relaunch) {
  if (std::optional<Relaunch::Sockets> sockets = relaunch.TakeSockets()) {
    link_ = RestartLink(std::move(sockets->link));
    listener_ = std::move(sockets->listener);
  }
}

absl::Status NewProcess::CheckPlace(const deploy::ClusterFile& file, uint32_t index) {
  const std::optional<restart::Message> first = link_.Receive(kNever);
  const auto* opening = first ? std::get_if<restart::Opening>(&*first) : nullptr;
  if (opening == nullptr) return absl::UnavailableError("the old process has ended");
  seat_ = opening->seat;
  NP_ASSIGN_OR_RETURN(const std::string place, restart::DescribePlace(file, index));
  if (place != opening->place)
    return BadInput("it runs with {}, but its cluster file now has {}", opening->place, place);
  if (file.switches[index].Reads<deploy::FromInterfaces>()) {
    NP_ASSIGN_OR_RETURN(shared_stamps_, ShareStamps());
  }
  return absl::OkStatus();
}

void NewProcess::LimitWait(Participant& self) {
  const auto give_up = [this, &self] {
    if (!waits()) return;
    // Not kDeadlineExceeded, which a wait would take for its own timeout, and go round for ever.
    self.loop().Stop(absl::UnavailableError(
        offered_ ? "the new process did not count a window as well as the old one"
                 : "the new process got no plan, or had no window to count"));
  };
  const Nanos length = self.cluster().config.window_length;
  const auto windows = static_cast<double>(kWindowsToRestart * length);
  const auto patience =
      static_cast<Nanos>(self.cluster().speed > 0 ? windows / self.cluster().speed : 0);
  self.loop().AfterWall(std::max(kLeastRestartPatience, patience), [=, this, &self] {
    self.loop().After(offered_ ? kPeriodsToRestart * offered_->spans.back().windows * length : 0,
                      give_up);
  });
}

absl::Status NewProcess::Follow(Participant& self, uint32_t seat, switches::SwitchNode& node) {
  if (seat != seat_) return absl::UnavailableError("the switch is just being given a new id");
  Tick(self, node);
  return absl::OkStatus();
}

void NewProcess::Tick(Participant& self, switches::SwitchNode& node) {
  while (std::optional<restart::Message> message = link_.Receive()) {
    if (auto* focus = std::get_if<protocol::Committed>(&*message)) node.AddFocus(std::move(*focus));
    if (auto* consent = std::get_if<restart::Consent>(&*message))
      return TakeOver(self, node, std::move(*consent));
  }
  if (!link_.is_open())
    return self.loop().Stop(absl::UnavailableError("the old process has ended"));
  if (const auto offer = node.MakeOffer(); offer && std::exchange(offered_, offer) != offer)
    link_.Send(*offer);
  self.loop().After(restart::TickOf(self.cluster()), [this, &self, &node] { Tick(self, node); });
}

void NewProcess::TakeOver(Participant& self, switches::SwitchNode& node, restart::Consent consent) {
  const auto link = std::make_shared<RestartLink>(std::move(link_));
  switches::Archive::Holdings held{.keys = std::move(consent.keys)};
  for (const auto& [window, about] : consent.windows) {
    held.windows[window] = {
        std::make_unique<HeldByOldProcess>(link, restart::Question{window}, about.bytes),
        about.plan_from, about.counting_since};
  }
  for (uint32_t i = 0; i < consent.long_tables.size(); ++i) {
    const auto& [window, views, kept_for, bytes] = consent.long_tables[i];
    held.long_tables.push_back(
        {window,
         {.snapshot = std::make_shared<HeldByOldProcess>(link, restart::Question{window, i}, bytes),
          .views = views,
          .kept_for = kept_for}});
  }
  node.TakeOver(consent.from, std::move(held));
  shared_stamps_ = Descriptor();
  if (absl::Status listens = self.TakeOver(std::move(listener_)); !listens.ok())
    return self.loop().Stop(std::move(listens));
  spdlog::info("restarted: the new program answers from window {}", consent.from);
}

void NewProcess::GiveUp(const absl::Status& why) {
  shared_stamps_ = Descriptor();
  link_.Send(restart::Failure{std::string(why.message())});
  while (const std::optional<restart::Message> message = link_.Receive(kNever)) {
    if (std::holds_alternative<restart::Consent>(*message)) break;  // It crossed the failure.
    if (!std::holds_alternative<restart::Retry>(*message)) continue;
    const absl::Status failure = relaunch_.Run(link_.number(), listener_.number());
    link_.Send(restart::Failure{std::string(failure.message())});
  }
  link_.Close();
  listener_ = Descriptor();
}

}  // namespace needlepoint::node

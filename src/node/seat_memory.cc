#include "node/seat_memory.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/file.h"
#include "base/wire.h"

namespace needlepoint::node {
namespace {

void Record(const std::filesystem::path& file, Window window) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  if (const absl::Status kept = ReplaceFile(file, std::to_string(window)); !kept.ok()) {
    spdlog::warn("cannot record this switch's past: {}", std::string(kept.message()));
  }
}

// For one that is no member: the window after its last, if it had any.
std::optional<Window> LeftIn(const plan::Members& members, const SeatMemory::Self& self) {
  const std::optional<uint32_t> former = members.FindSwitchAt(self.name, self.address, "");
  if (!former || members.switches[*former].terms.empty()) return std::nullopt;
  return members.switches[*former].terms.back().last + 1;
}

// Whether a term at that address, which had ended before `moved`, now reaches it.
bool Outlasts(const plan::Members& members, const SeatMemory::Self& self, Window moved) {
  return std::ranges::any_of(members.SwitchesNamed(self.name, moved), [&](uint32_t id) {
    const plan::Member& member = members.switches[id];
    return member.address == self.address && member.ServesThroughout(moved - 1, moved);
  });
}

}  // namespace

bool KnowsNothingSince(const plan::Members& members, std::string_view name, Window since) {
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    if (members.topology.switches[id].name != name) continue;
    for (const plan::Member::Term& term : members.switches[id].terms) {
      if ((term.last == kNever ? term.first : term.last) >= since) return false;
    }
  }
  return true;
}

absl::Status SeatMemory::Note(const Self& self, const plan::Members& members, Window from,
                              Window now, const std::string& epoch) {
  Load(self);
  const std::vector<uint32_t> named = members.SwitchesNamed(self.name, std::max(from, now));
  const bool is_member = std::ranges::any_of(
      named, [&](uint32_t id) { return members.switches[id].address == self.address; });
  const std::optional<Window> left = is_member ? std::nullopt : LeftIn(members, self);
  // The other host may have its name back before this one has seen the restored plan.
  if (moved_ && moved_in_ != epoch &&
      (is_member ? KnowsNothingSince(members, self.name, *moved_)
                 : Outlasts(members, self, *moved_))) {
    if (left && !dir_.empty()) Record(file_, *left);  // The next process is only a removed one.
    return BadInput(
        "switch {} moved to another host after the backup that was restored, so this one stays "
        "out. If its packets come here again, delete {}",
        self.name, file_.string());
  }
  if (is_member) {
    SetMoved(std::nullopt);
    if (!seen_ && !dir_.empty() && !HasServed(self)) Record(ServedSign(self), now);
    seen_ = {epoch, from};
  } else if (seen_ &&
             (seen_->epoch == epoch || !KnowsNothingSince(members, self.name, seen_->from))) {
    seen_.reset();
  }
  returns_ = !is_member && seen_;
  if (!left || returns_ || named.empty()) return absl::OkStatus();
  if (left != moved_) moved_in_ = epoch;
  SetMoved(left);
  return absl::OkStatus();
}

bool SeatMemory::HasServed(const Self& self) const {
  std::error_code ignored;
  return std::filesystem::exists(ServedSign(self), ignored);
}

std::filesystem::path SeatMemory::ServedSign(const Self& self) const {
  return dir_ / fmt::format("served-{:016x}", wire::Fingerprint(self));
}

// The switch reads its cluster file again when it starts over.
void SeatMemory::Load(const Self& self) {
  const std::filesystem::path file = dir_ / fmt::format("moved-{:016x}", wire::Fingerprint(self));
  if (std::exchange(file_, file) == file) return;
  seen_.reset();
  moved_.reset();
  moved_in_.reset();
  if (Window window = 0; !dir_.empty() && std::ifstream(file_) >> window) moved_ = window;
}

void SeatMemory::SetMoved(std::optional<Window> window) {
  if (std::exchange(moved_, window) == window || dir_.empty()) return;
  if (window) return Record(file_, *window);
  std::error_code ignored;
  std::filesystem::remove(file_, ignored);
}

}  // namespace needlepoint::node

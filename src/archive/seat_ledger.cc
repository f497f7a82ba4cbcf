#include "archive/seat_ledger.h"

#include "base/wire.h"

namespace needlepoint::archive {

void SeatLedger::Start() {
  if (!disk_) return;
  context_.ComputeApart(kWritingLane,
                        std::bind_front(&Disk::Read, disk_, std::string(kSeatsFile), 0, UINT64_MAX),
                        [this](const absl::StatusOr<std::string>& bytes) {
                          noted_ = wire::Decode<Seats>(bytes.value_or("")).value_or(Seats{});
                        });
}

void SeatLedger::Note(const plan::Members& latest) {
  if (!noted_ || archive_.inventory().revision == 0) return;
  Seats now{archive_.inventory().lineage.epoch};
  for (const uint32_t id : latest.SwitchesIn(kNever))
    now.addresses[latest.topology.switches[id].name] = latest.switches[id].address;
  if (now == *noted_) return;
  if (now.epoch != noted_->epoch) {
    before_restore_ = noted_->addresses;
  } else {
    for (const auto& [name, address] : noted_->addresses) {
      if (!now.addresses.contains(name) || now.addresses.at(name) != address)
        before_restore_.erase(name);
    }
  }
  for (const auto& [name, address] : now.addresses) {
    if (WasAt(name, address)) before_restore_.erase(name);
  }
  noted_ = now;
  // The archiver reports a disk that fails.
  context_.ComputeApart(
      kWritingLane,
      std::bind_front(&Disk::Write, disk_, std::string(kSeatsFile), wire::Encode(now)),
      [](const absl::Status& /*written*/) {});
}

bool SeatLedger::WasAt(const std::string& name, const std::string& address) const {
  return before_restore_.contains(name) && before_restore_.at(name) == address;
}

}  // namespace needlepoint::archive

#include "store/vacated_seats.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/file.h"
#include "base/wire.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VacatedSeat, id, name, address, first, last)

namespace {

constexpr const char* kVacatedPrefix = "vacated/";
constexpr Nanos kVacatedRetry = 100 * kMillisecond;
constexpr size_t kMaxVacatedFileBytes = 64 << 20;

struct VacatedFile {
  std::set<VacatedSeat> seats;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VacatedFile, seats)

}  // namespace

VacatedSeats::VacatedSeats(Store& store, runtime::Environment& environment,
                           std::filesystem::path file)
    : store_(store),
      environment_(environment),
      file_(std::move(file)),
      own_(ParseRecord<VacatedFile>(ReadFile(file_, kMaxVacatedFileBytes).value_or(""))
               .value_or(VacatedFile{})
               .seats) {
  FindRefilled();
  Read();
}

void VacatedSeats::Note(const plan::Members& latest) {
  std::map<std::string, std::string> addresses;  // The last that each name was given.
  auto& planned = planned_.emplace();
  for (uint32_t id = 0; id < latest.switches.size(); ++id) {
    const plan::Member& member = latest.switches[id];
    const std::string& name = latest.topology.switches[id].name;
    for (const plan::Member::Term& term : member.terms) {
      planned[{name, term.first}] = {{id, name, member.address, term.first, term.last},
                                     member.requested_from == term.first};
      addresses[name] = member.address;
    }
  }
  const std::set<VacatedSeat> before = own_;
  // A switch that has moved back has its packets at the old address again.
  std::erase_if(own_, [&](const VacatedSeat& seat) {
    const std::optional<VacatedSeat> term = AsPlanned(seat);
    return addresses[seat.name] == seat.address && term && term->last <= seat.last;
  });
  for (const auto& [key, term] : planned) {
    if (term.seat.address != addresses.at(term.seat.name)) own_.insert(term.seat);
  }
  if (own_ != before) Save();
  FindRefilled();
  Share();
}

bool VacatedSeats::HadLeft(uint32_t id, Window window) const {
  const auto found = refilled_.find(id);
  return found != refilled_.end() && window > found->second.left_after &&
         window <= found->second.until;
}

std::set<uint32_t> VacatedSeats::StillRefilled() const {
  std::set<uint32_t> ids;
  for (const auto& [id, refill] : refilled_) {
    if (planned_ && refill.until == kNever) ids.insert(id);
  }
  return ids;
}

std::optional<VacatedSeat> VacatedSeats::AsPlanned(VacatedSeat seat) const {
  seat.last = kNever;
  if (!planned_) return seat;
  const auto next = planned_->lower_bound({seat.name, seat.first});
  if (next == planned_->end()) return std::nullopt;
  const auto& [term, requested] = next->second;
  if (requested && term.first != seat.first) return std::nullopt;
  return term.name == seat.name && term.address == seat.address ? std::optional(term)
                                                                : std::nullopt;
}

void VacatedSeats::FindRefilled() {
  refilled_.clear();
  for (const auto* seats : {&own_, &stored_}) {
    for (const VacatedSeat& seat : *seats) {
      if (const auto term = AsPlanned(seat); term && term->last > seat.last)
        refilled_.try_emplace(term->id, Refill{seat.last, term->last});
    }
  }
}

// A write that fails is repeated when the wait for other nodes' writes next ends.
void VacatedSeats::Share() {
  if (!planned_ || !has_read_store_) return;
  for (const VacatedSeat& seat : own_) {
    if (AsPlanned(seat).value_or(seat).last <= seat.last || stored_.contains(seat)) continue;
    const std::string key = fmt::format("{}{:016x}", kVacatedPrefix, wire::Fingerprint(seat));
    store_.Run({{NoKeyIn({key})}, {Put(key, FormatRecord(seat))}}, [](const auto& /*result*/) {});
  }
}

void VacatedSeats::Save() {
  absl::Status saved = MakeFolder(file_.parent_path());
  if (saved.ok()) saved = ReplaceFile(file_, FormatRecord(VacatedFile{own_}));
  if (!saved.ok())
    spdlog::warn("cannot record where switches have moved from: {}", std::string(saved.message()));
}

void VacatedSeats::Read() {
  store_.Run({.then = {Get(PrefixRange(kVacatedPrefix))}},
             [this](const absl::StatusOr<TxnResult>& read) {
               if (!read.ok()) return environment_.After(kVacatedRetry, [this] { Read(); });
               has_read_store_ = true;
               Take(read->entries[0]);
               Follow(read->revision);
             });
}

void VacatedSeats::Follow(Revision after) {
  store_.Wait(PrefixRange(kVacatedPrefix), after, [this](const absl::StatusOr<Changes>& changes) {
    if (!changes.ok()) return environment_.After(kVacatedRetry, [this] { Read(); });
    Take(changes->puts);
    Follow(changes->through);
  });
}

void VacatedSeats::Take(const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    if (const auto seat = ParseRecord<VacatedSeat>(entry.value); seat.ok()) stored_.insert(*seat);
  }
  FindRefilled();
  Share();
}

}  // namespace needlepoint::store

#include "emulator/host_loans.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "program/key.h"
#include "program/zoom_rows.h"

namespace needlepoint::emulator {
namespace {

using program::kBlockCounters;
using program::Key;
using program::kHostsOfFloodedNet;

// Loans that are only useful leave this part of each row, for the next flood to claim.
constexpr uint32_t kLeftToClaimsDivisor = 2;

// The key of the first host in the key's net.
Key NetKeyOf(const TableLayout& layout, Key key) {
  key[layout.prefix_word] &= ~(kBlockCounters - 1);
  return key;
}

}  // namespace

LentKeys::LentKeys(const TableLayout& layout, std::span<const Loan> loans)
    : layout_(layout), hosts_(layout.key_words, loans.size()), nets_(hosts_) {
  for (const Loan& loan : loans) (loan.is_net ? nets_ : hosts_).Add(loan.key);
}

bool LentKeys::Has(Words key) const {
  return key.size() == layout_.key_words &&
         (hosts_.Has(key) ||
          (nets_.size() > 0 && nets_.Has(NetKeyOf(layout_, {key.begin(), key.end()}))));
}

LoanRequest RequestFor(const TableLayout& layout, std::span<const Words> pins,
                       std::span<const Prefix> zooms) {
  const bool has_nets = !program::HasIpv6Keys(layout.table);
  if (!has_nets && pins.size() <= layout.pins) return {};
  KeyNumbers seen(layout.key_words, pins.size());
  KeyNumbers nets(layout.key_words, pins.size() + zooms.size());
  std::vector<int64_t> hosts(pins.size() + zooms.size());  // By net.
  std::vector<std::pair<Words, uint32_t>> wanted;          // With their nets.
  wanted.reserve(pins.size());
  std::array<uint32_t, program::kMaxKeyWords> net_key{};
  for (const Words key : pins) {
    if (!seen.Add(key)) continue;
    wanted.emplace_back(key, 0);
    if (!has_nets) continue;
    for (size_t w = 0; w < layout.key_words; ++w) net_key[w] = key[w];
    net_key[layout.prefix_word] &= ~(kBlockCounters - 1);
    ++hosts[wanted.back().second = nets.Number({net_key.data(), layout.key_words})];
  }
  const auto key_of = [&](uint32_t net) {
    return Key(nets.KeyOf(net).begin(), nets.KeyOf(net).end());
  };
  std::vector<std::pair<int64_t, Key>> flooded;
  for (uint32_t net = 0; net < nets.size(); ++net) {
    if (hosts[net] >= kHostsOfFloodedNet) flooded.emplace_back(hosts[net], key_of(net));
  }
  std::ranges::sort(flooded, std::greater());

  LoanRequest request;
  int64_t lacking = std::ssize(wanted) - layout.pins;
  for (const auto& [count, net] : flooded) lacking += kBlockCounters - count;
  for (const auto& [count, net] : flooded) {
    (lacking > 0 ? request.needed : request.useful).push_back({net, true});
    lacking -= kBlockCounters;
  }
  std::erase_if(wanted, [&](const auto& host) { return hosts[host.second] >= kHostsOfFloodedNet; });
  for (size_t i = layout.pins; i < wanted.size(); ++i)
    request.needed.push_back({Key(wanted[i].first.begin(), wanted[i].first.end())});

  // A zoom has no other operands, so it takes those of the keys that are wanted in it.
  absl::flat_hash_set<uint32_t> doubted;
  for (const Prefix& zoom : zooms) {
    if (!has_nets || zoom.v6 || zoom.length != program::kNetLength) continue;
    const uint32_t net = static_cast<uint32_t>(zoom.high >> 32) & ~(kBlockCounters - 1);
    doubted.insert(net);
    if (layout.key_words == 1) nets.Add({&net, 1});
  }
  const std::ptrdiff_t of_floods = std::ssize(request.useful);
  for (uint32_t net = 0; net < nets.size() && !doubted.empty(); ++net) {
    if (hosts[net] < kHostsOfFloodedNet && doubted.contains(nets.KeyOf(net)[layout.prefix_word]))
      request.useful.push_back({key_of(net), true});
  }
  std::ranges::sort(request.useful.begin() + of_floods, request.useful.end(), {}, &Loan::key);
  return request;
}

class HostLender::Round {
 public:
  Round(const ProgramLayout& layout, Rows& rows, int64_t& writes)
      : layout_(layout),
        last_(std::exchange(rows, {})),
        rows_(rows),
        writes_(writes),
        free_(layout.program->zoom.hosts.seats.size(),
              layout.program->zoom.hosts.blocks * kBlockCounters),
        loans_(layout.tables.size()) {
    owners_.reserve(last_.size());
    rows_.reserve(last_.size());
  }

  // Leaves at least `spare` counters in the row.
  void Offer(uint32_t table, Loan loan, uint32_t spare) {
    if (!loan.is_net && singles_ == layout_.program->zoom.hosts.single_hosts) return;
    const TableLayout& own = layout_.tables[table];
    const uint32_t address_words = own.key_words >= 4 ? 4 : 1;
    const Owner owner{table, address_words == 1 ? NetKeyOf(own, loan.key) : loan.key};
    const uint32_t* address = &owner.second[own.prefix_word];
    const Key place(address, address + address_words);
    const uint32_t size = loan.is_net ? kBlockCounters : 1;
    const auto has_room = [&](uint8_t row) {
      const auto other = owners_.find({place, row});
      return free_[row] >= size + spare && (other == owners_.end() || other->second == owner);
    };
    const auto last = last_.find({table, loan.key, loan.is_net});
    if (last != last_.end() && has_room(last->second)) {
      loan.row = last->second;
    } else {
      std::optional<uint8_t> emptiest;
      for (size_t row = 0; row < free_.size(); ++row) {
        if (has_room(row) && (!emptiest || free_[row] > free_[*emptiest])) emptiest = row;
      }
      const int64_t entries = loan.is_net && own.prefix_row != nullptr ? 2 : 1;
      if (!emptiest || writes_ < entries) return;
      writes_ -= entries;
      loan.row = *emptiest;
    }
    free_[loan.row] -= size;
    singles_ += loan.is_net ? 0 : 1;
    owners_[{place, loan.row}] = owner;
    rows_[{table, loan.key, loan.is_net}] = loan.row;
    loans_[table].push_back(std::move(loan));
  }

  ByTable Take() && { return std::move(loans_); }

 private:
  using Owner = std::pair<uint32_t, Key>;

  const ProgramLayout& layout_;
  const Rows last_;
  Rows& rows_;
  int64_t& writes_;
  uint32_t singles_ = 0;
  std::vector<uint32_t> free_;  // By row.
  // By IPv4 net or IPv6 host, and row. A packet touches a row once, so each has one owner there.
  absl::flat_hash_map<std::pair<Key, uint8_t>, Owner> owners_;
  ByTable loans_;
};

HostLender::ByTable HostLender::Lend(const ProgramLayout& layout,
                                     std::span<const LoanRequest> by_table, int64_t& writes) {
  const program::HostRows& hosts = layout.program->zoom.hosts;
  Round round(layout, rows_, writes);
  for (const uint32_t table : hosts.tables) {
    for (const Loan& loan : by_table[table].needed) round.Offer(table, loan, 0);
  }
  const uint32_t spare =
      hosts.claimers.empty() ? 0 : hosts.blocks / kLeftToClaimsDivisor * kBlockCounters;
  for (const uint32_t table : hosts.tables) {
    for (const Loan& loan : by_table[table].useful) round.Offer(table, loan, spare);
  }
  return std::move(round).Take();
}

}  // namespace needlepoint::emulator

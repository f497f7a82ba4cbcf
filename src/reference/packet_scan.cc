#include "reference/packet_scan.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include "reference/key_filter.h"

namespace needlepoint::reference {
namespace {

// A shorter prefix holds so many packets that a branch would gain nothing.
constexpr int kMinBranchIpv4Bits = 8;
constexpr int kMinBranchIpv6Bits = 24;

constexpr size_t kPrefetchPackets = 4;

// Where the 16 bits of a block end. Few IPv6 addresses differ in their first 16.
int BlockEnd(bool v6) { return 16 << int{v6}; }

uint32_t BlockOf(bool v6, uint32_t first_word) {
  return v6 ? 1U << 16 | (first_word & 0xffff) : first_word >> 16;
}

// Those that a packet must be sent to if it is to meet the condition. Empty if they are not few.
std::set<uint32_t> BlocksFor(const query::Expr& condition) {
  if (condition.op != query::Op::kIn) return {};
  const std::optional<Field> field = FindField(condition.args[0].column);
  if (field != Field::kIpDst && field != Field::kIpv6Dst && field != Field::kNetDst) return {};
  std::set<uint32_t> blocks;
  for (const Value& literal : condition.literals) {
    const auto& member = std::get<Prefix>(literal);
    if (member.length < (member.v6 ? kMinBranchIpv6Bits : kMinBranchIpv4Bits)) return {};
    const uint32_t count = 1U << std::max(0, BlockEnd(member.v6) - member.length);
    for (uint32_t i = 0; i < count; ++i) blocks.insert(BlockOf(member.v6, member.high >> 32) + i);
  }
  return blocks;
}

}  // namespace

// Gathers the few packets that it gets from each batch into full batches of its own.
class PacketScan::Branch {
 public:
  explicit Branch(const Topology& topology) : scan_(topology) {}

  PacketScan& scan() { return scan_; }

  void Add(const PacketBatch& from, uint32_t row) {
    if (batch_.Full() || batch_.switch_index != from.switch_index) Empty();
    batch_.switch_index = from.switch_index;
    batch_.site_index = from.site_index;
    batch_.Add(from.times[row], from.packets[row], from.Payload(row));
    // Branches are too many to stay in the cache.
    const size_t ahead = (batch_.size + kPrefetchPackets) % PacketBatch::kCapacity;
    __builtin_prefetch(&batch_.packets[ahead]);
    __builtin_prefetch(&batch_.times[ahead]);
    __builtin_prefetch(&batch_.payloads[ahead]);
  }

  void Flush() {
    Empty();
    scan_.Flush();
  }

 private:
  void Empty() {
    if (batch_.size > 0) scan_.Feed(batch_);
    batch_.Clear();
  }

  PacketBatch batch_;
  PacketScan scan_;
};

// A header field that most rows ask for is read once for the whole batch; any other field only for
// the rows that ask.
class PacketScan::FieldColumn : public Expression {
 public:
  FieldColumn(const PacketScan& scan, Field field) : scan_(scan), field_(field) {}

  const Cells& Read(const Selection& rows) override {
    if (!cells_) cells_.emplace(Info(field_).type);
    if (loaded_batch_ == scan_.batches_) return *cells_;
    const PacketBatch& batch = *scan_.batch_;
    const Storage storage = Info(field_).storage;
    if (storage == Storage::kDeep || storage == Storage::kOrigin) {
      for (const size_t row : rows)
        cells_->Set(row, ReadField(field_, batch, row, scan_.topology_));
    } else if (2 * rows.size() < batch.size) {
      LoadHeaderField(rows);
    } else {
      LoadHeaderField(std::views::iota(size_t{0}, size_t{batch.size}));
      loaded_batch_ = scan_.batches_;
    }
    return *cells_;
  }

 private:
  void LoadHeaderField(const auto& rows) {
    const Field field = field_;
    const Packet* packets = scan_.batch_->packets.data();
    const auto load = [&, present = cells_->present.data()](auto* values, auto read) {
      for (const size_t row : rows) {
        present[row] = packets[row].Has(field);
        values[row] = read(packets[row]);
      }
    };
    if (cells_->type == Type::kNumber) {
      load(cells_->numbers.data(), [=](const Packet& packet) { return packet.Bits(field); });
    } else if (Info(field).present == kHasIpv4) {
      load(cells_->prefixes.data(), [word = Info(field).word](const Packet& packet) {
        return Prefix::V4(packet.words[word]);
      });
    } else {
      load(cells_->prefixes.data(), [=](const Packet& packet) { return packet.Address(field); });
    }
  }

  const PacketScan& scan_;
  const Field field_;
  std::optional<Cells> cells_;
  uint64_t loaded_batch_ = 0;
};

// What a RowHasher would make of an address field, shared by all of them.
class PacketScan::AddressHashes : public Expression {
 public:
  AddressHashes(PacketScan& scan, const FieldInfo& field)
      : scan_(scan), word_(field.word), is_ipv4_(field.present == kHasIpv4) {}

  const Cells& Read(const Selection& rows) override {
    if (loaded_batch_ == scan_.batches_) return cells_;
    if (2 * rows.size() < scan_.batch_->size) {
      Load(rows);
      return cells_;
    }
    if (is_ipv4_) {
      LoadFirstWords();
    } else {
      Load(std::views::iota(size_t{0}, size_t{scan_.batch_->size}));
    }
    loaded_batch_ = scan_.batches_;
    return cells_;
  }

 private:
  void Load(const auto& rows) {
    const Packet* packets = scan_.batch_->packets.data();
    int64_t* hashes = cells_.numbers.data();
    for (const size_t row : rows) {
      const uint32_t* words = &packets[row].words[word_];
      hashes[row] =
          HashAddress(uint64_t{words[0]} << 32 | words[1], uint64_t{words[2]} << 32 | words[3]);
    }
  }

  void LoadFirstWords() {
    const WordColumn& words = scan_.words_[word_];
    int64_t* hashes = cells_.numbers.data();
#pragma GCC unroll 4
    for (size_t row = 0; row < kChunkRows; ++row)
      hashes[row] = HashAddress(uint64_t{words[row]} << 32, 0);
  }

  PacketScan& scan_;
  const uint8_t word_;
  const bool is_ipv4_;
  Cells cells_{Type::kNumber};
  uint64_t loaded_batch_ = 0;
};

PacketScan::PacketScan(const Topology& topology) : topology_(topology) {
  for (size_t i = 0; i < kFields.size(); ++i) {
    if (kFields[i].storage == Storage::kAddress) {
      columns_[HashColumnName(kFields[i].name)] =
          std::make_shared<AddressHashes>(*this, kFields[i]);
    }
    columns_.emplace(kFields[i].name, std::make_shared<FieldColumn>(*this, static_cast<Field>(i)));
  }
}

PacketScan::~PacketScan() = default;

void PacketScan::Feed(const PacketBatch& batch) {
  batch_ = &batch;
  ++batches_;
  words_.Reset(batch);
  Mask rows = Mask::First(batch.size);
  const Topology::Switch& origin = topology_.switches[batch.switch_index];
  if (!origin.core_ports.empty()) {
    for (size_t row = 0; row < batch.size; ++row) {
      if (!origin.Counts(batch.packets[row])) rows.Remove(row);
    }
  }
  PushMask(rows, words_);
  if (!branches_.empty()) FeedBranches(rows);
}

void PacketScan::FeedBranches(const Mask& rows) {
  const WordColumn& destinations = words_[kDstWord];
  const uint32_t* list_by_block = list_by_block_.data();
  WordColumn lists;
  // Most packets are IPv4, so it is quickest to take all for that and then correct the rest.
#pragma GCC unroll 8
  for (size_t row = 0; row < kChunkRows; ++row) {
    lists[row] = list_by_block[BlockOf(/*v6=*/false, destinations[row])];
  }
  Selection selection;
  selection.SelectMarked(words_.Having(kHasIpv6));
  for (const size_t row : selection)
    lists[row] = list_by_block[BlockOf(/*v6=*/true, destinations[row])];
  Mask wanted = InRange(lists, UINT32_MAX, 1, UINT32_MAX);
  wanted &= rows;
  selection.SelectMarked(wanted);
  for (const size_t row : selection) {
    for (Branch* branch : lists_[lists[row]]) branch->Add(*batch_, row);
  }
}

void PacketScan::Flush() {
  for (const auto& branch : branches_) branch->Flush();
  MaskedPackets::Flush();
}

PacketScan& PacketScan::ScanFor(const query::Expr& condition) {
  const std::set<uint32_t> blocks = BlocksFor(condition);
  if (blocks.empty()) return *this;
  Branch& branch = *branches_.emplace_back(std::make_unique<Branch>(topology_));
  list_by_block_.resize(kBlocks);
  std::map<uint32_t, uint32_t> extended;  // By the list without this branch.
  for (const uint32_t block : blocks) {
    const auto [list, is_new] = extended.try_emplace(list_by_block_[block], lists_.size());
    if (is_new) lists_.emplace_back(std::vector(lists_[list->first])).push_back(&branch);
    list_by_block_[block] = list->second;
  }
  return branch.scan();
}

}  // namespace needlepoint::reference

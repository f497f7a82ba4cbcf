// A message is the edition, the value, the count of keys that the switch has been told, and the
// digest. A key is its number less the last key's, with a Use in the low bits.
#include "protocol/key_book.h"

#include <absl/hash/hash.h>

#include <boost/mp11/algorithm.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "base/wire.h"

namespace needlepoint::protocol {
namespace {

using program::Key;

enum Use : uint8_t { kKnown, kNew, kUnnumbered, kUses };

// Ids, windows and sets of slices are as long as keys, and recur as often.
constexpr uint64_t kLeastNumbered = uint64_t{1} << 27;
constexpr size_t kMaxNumberedWords = 24;  // The length of its spelling then fits a byte.
constexpr size_t kMaxSpellingBytes = 128 * kMaxBookKeys;
constexpr size_t kMaxUnpackedBytes = 256 << 20;  // A number takes more room as a key.
constexpr size_t kFewSwitchesDivisor = 32;
constexpr size_t kDigestBytes = 8;
constexpr size_t kUsualPackedBytes = 1'023;

template <typename T>
constexpr bool kIsOptional = boost::mp11::mp_similar<T, std::optional<int>>::value;

template <typename T>
void ForEachField(const auto& visit) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>(visit);
}

template <typename T>
bool IsDefault(const T& value, const T& usual) {
  if constexpr (wire::kIsList<T>) {
    return value.empty() && usual.empty();
  } else if constexpr (kIsOptional<T>) {
    return !value && !usual;
  } else {
    return value == usual;
  }
}

void Require(bool holds) {
  if (!holds) throw cereal::Exception("unreadable");
}

}  // namespace

void KeyBook::MakeRoomFor(uint32_t switch_index) {
  if (numbers_.size() == kMaxBookKeys) edition_ = std::exchange(*this, {}).edition_ + 1;
  if (switch_index >= told_.size()) told_.resize(switch_index + 1);
}

// Keys that concern only a few switches would soon fill the book.
bool KeyBook::IsWorthANumber(const Key& key, size_t switches) {
  if (numbers_.size() == kMaxBookKeys || key.size() > kMaxNumberedWords) return false;
  uint64_t hash = 0;
  for (const uint32_t word : key) hash = Mix(hash, word);
  Candidate& candidate = candidates_[hash % kMaxBookKeys];
  if (candidate.hash != hash >> 32) candidate = {static_cast<uint32_t>(hash >> 32)};
  candidate.uses += switches;
  return candidate.uses > told_.size() / kFewSwitchesDivisor;
}

class KeyBook::Packer {
 public:
  // For so many switches, which all have been told that.
  Packer(KeyBook& book, Told& told, size_t switches)
      : book_(book), told_(told), switches_(switches) {
    out_.bytes.reserve(kUsualPackedBytes);
    Varint(book.edition_);
  }

  template <typename T>
  void Put(const T& value) {
    if constexpr (std::is_same_v<T, Key>) {
      PutKey(value);
    } else if constexpr (wire::kIsList<T>) {
      if constexpr (std::is_same_v<T, std::vector<Key>>) {
        // A query's taps mostly want the same pins.
        const bool same = last_list_ != nullptr && *last_list_ == value;
        last_list_ = &value;
        if (same) return Varint(0);
      }
      Varint(value.size() + 1);
      for (const auto& element : value) Put(element);
    } else if constexpr (kIsOptional<T>) {
      if (value) Put(*value);
    } else if constexpr (std::is_class_v<T>) {
      PutFields(value);
    } else if (const auto bits = static_cast<uint64_t>(value); bits < kLeastNumbered) {
      Varint(bits + 1);
    } else {
      Varint(0);
      PutKey({static_cast<uint32_t>(bits), static_cast<uint32_t>(bits >> 32)});
    }
  }

  void Varint(uint64_t value) { out_.Varint(value); }

  // For a switch that has now been told so many keys.
  std::string Finish(size_t count) const {
    std::string bytes;
    bytes.reserve(out_.bytes.size() + protozero::max_varint_length + kDigestBytes);
    protozero::add_varint_to_buffer(&bytes.append(out_.bytes), count);
    for (size_t i = 0; i < kDigestBytes; ++i) bytes += static_cast<char>(digest_ >> 8 * i);
    return bytes;
  }

 private:
  template <typename T>
  void PutFields(const T& value) {
    [[maybe_unused]] static const T kUsual{};
    using boost::pfr::get;
    uint64_t present = 0;
    ForEachField<T>([&](auto field) {
      present |= uint64_t{!IsDefault(get<field>(value), get<field>(kUsual))} << field;
    });
    Varint(present);
    ForEachField<T>([&](auto field) {
      if ((present >> field & 1) != 0) this->Put(get<field>(value));
    });
  }

  // HashIndex::kNone if it gets none.
  uint32_t NumberOf(const Key& key) {
    std::vector<Numbered>& keys = book_.keys_;
    // Most keys are a word or two, for which a call to memcmp costs more than the rest.
    const auto matches = [&](uint32_t number) {
      return std::ranges::equal(keys[number].key, key, std::equal_to<>());
    };
    if (!keys.empty() && matches(keys[last_number_].next)) return keys[last_number_].next;
    static const uint64_t kSeed = absl::Hash<int>()(0);  // Traffic cannot know it.
    const uint64_t hash = HashWords(key, kSeed);
    uint32_t number = book_.numbers_.Find(hash, matches);
    if (number == bounds::HashIndex::kNone) {
      if (!book_.IsWorthANumber(key, switches_)) return number;
      number = book_.numbers_.FindOrAdd(hash, matches);
      keys.push_back({key, wire::Encode(key)});
    }
    return keys[last_number_].next = number;
  }

  void PutKey(const Key& key) {
    const uint32_t number = NumberOf(key);
    if (number == bounds::HashIndex::kNone) return void(out_(uint8_t{kUnnumbered}, key));
    const std::string& spelling = book_.keys_[number].spelling;
    const int64_t step = int64_t{number} - std::exchange(last_number_, number);
    const bool is_new = !told_.numbers[number];
    Varint((step < 0 ? -2 * step - 1 : 2 * step) * kUses + (is_new ? kNew : kKnown));
    if (is_new) {
      out_.bytes += spelling;
      told_.numbers[number] = true;
      ++told_.count;
    }
    digest_ = HashBytes(spelling, digest_);
  }

  KeyBook& book_;
  Told& told_;
  size_t switches_;
  wire::Writer out_;
  uint32_t last_number_ = 0;
  const std::vector<Key>* last_list_ = nullptr;
  uint64_t digest_ = 0;
};

std::string KeyBook::Pack(uint32_t switch_index, std::span<const program::Ask* const> asks) {
  if (asks.empty()) return {};
  MakeRoomFor(switch_index);
  Packer packer(*this, told_[switch_index], 1);
  packer.Varint(asks.size() + 1);
  for (const program::Ask* ask : asks) packer.Put(*ask);
  return packer.Finish(told_[switch_index].count);
}

void KeyBook::Pack(std::span<const uint32_t> switches, const std::vector<program::Focus>& focus,
                   absl::FunctionRef<void(uint32_t, std::string)> send) {
  if (focus.empty() || switches.empty()) {
    for (const uint32_t index : switches) send(index, {});
    return;
  }
  MakeRoomFor(std::ranges::max(switches));
  Told common = told_[switches.front()];
  for (const uint32_t index : switches) common.numbers &= told_[index].numbers;
  Packer packer(*this, common, switches.size());
  packer.Put(focus);
  for (const uint32_t index : switches) {
    Told& told = told_[index];
    told.numbers |= common.numbers;
    told.count = told.numbers.count();
    send(index, packer.Finish(told.count));
  }
}

void KeyBook::Forget(uint32_t switch_index) {
  if (switch_index < told_.size()) told_[switch_index] = {};
}

class KeyBookCopy::Unpacker {
 public:
  Unpacker(KeyBookCopy& copy, std::string_view packed) : copy_(copy), in_(packed) {
    const uint64_t edition = in_.Varint();
    if (edition != copy.edition_ || copy.spellings_.size() > kMaxSpellingBytes) copy = {};
    copy.edition_ = edition;
  }

  template <typename T>
  void Get(T& value) {
    if constexpr (std::is_same_v<T, Key>) {
      GetKey(value);
    } else if constexpr (wire::kIsList<T>) {
      GetList(value);
    } else if constexpr (kIsOptional<T>) {
      Get(value.emplace());
    } else if constexpr (std::is_class_v<T>) {
      const uint64_t present = in_.Varint();
      Require(present >> boost::pfr::tuple_size_v<T> == 0);  // Or a later release asks more.
      ForEachField<T>([&](auto field) {
        if ((present >> field & 1) != 0) this->Get(boost::pfr::get<field>(value));
      });
    } else if (const uint64_t code = in_.Varint(); code > 0) {
      value = static_cast<T>(code - 1);
    } else {
      Key halves;
      GetKey(halves);
      Require(halves.size() == 2);
      value = static_cast<T>(uint64_t{halves[1]} << 32 | halves[0]);
    }
  }

  void Finish() {
    copy_.lacks_ |= in_.Varint() > copy_.count_;
    Require(in_.bytes.size() == kDigestBytes);
    for (size_t i = 0; i < kDigestBytes; ++i)
      Require(in_.bytes[i] == static_cast<char>(digest_ >> 8 * i));
  }

 private:
  template <typename T>
  void GetList(std::vector<T>& list) {
    const uint64_t code = in_.Varint();
    Require(code <= in_.bytes.size());
    unpacked_bytes_ += sizeof(T) * (code == 0 ? last_list_.size() : code);
    Require(unpacked_bytes_ <= kMaxUnpackedBytes);
    list.resize(code == 0 ? 0 : code - 1);
    for (T& element : list) Get(element);
    if constexpr (std::is_same_v<T, Key>) {
      if (code == 0) list.assign(last_list_.begin(), last_list_.end());
      last_list_ = list;
    }
  }

  // Returns its spelling.
  std::string_view Spell(Key& key) {
    const std::string_view from = in_.bytes;
    key.resize(in_.Length());
    for (uint32_t& word : key) word = static_cast<uint32_t>(in_.Varint());
    return from.substr(0, from.size() - in_.bytes.size());
  }

  void GetKey(Key& key) {
    const uint64_t code = in_.Varint();
    if (code % kUses == kUnnumbered) return void(Spell(key));
    const uint64_t step = code / kUses;
    number_ += step % 2 == 0 ? step / 2 : ~(step / 2);
    Require(number_ < kMaxBookKeys);
    if (number_ >= copy_.places_.size()) copy_.places_.resize(number_ + 1);
    uint32_t& place = copy_.places_[number_];
    const std::string_view all = copy_.spellings_;
    const std::string_view held =
        place == 0 ? "" : all.substr(place, static_cast<uint8_t>(all[place - 1]));
    if (code % kUses == kKnown) {
      const std::string_view rest = std::exchange(in_.bytes, held);
      digest_ = HashBytes(Spell(key), digest_);
      in_.bytes = rest;
      return;
    }
    const std::string_view spelling = Spell(key);
    digest_ = HashBytes(spelling, digest_);
    if (spelling == held) return;
    Require(key.size() <= kMaxNumberedWords);
    copy_.count_ += place == 0 ? 1 : 0;
    copy_.spellings_ += static_cast<char>(spelling.size());
    place = copy_.spellings_.size();
    copy_.spellings_ += spelling;
  }

  KeyBookCopy& copy_;
  wire::Reader in_;
  uint64_t number_ = 0;  // The last key's.
  std::span<const Key> last_list_;
  uint64_t digest_ = 0;
  size_t unpacked_bytes_ = 0;
};

template <typename T>
std::vector<T> KeyBookCopy::Unpack(std::string_view packed) {
  std::vector<T> values;
  if (packed.empty()) return values;
  try {
    Unpacker unpacker(*this, packed);
    unpacker.Get(values);
    unpacker.Finish();
  } catch (const cereal::Exception&) {
    lacks_ = true;
    values.clear();
  }
  return values;
}

std::vector<program::Ask> KeyBookCopy::UnpackAsks(std::string_view packed) {
  return Unpack<program::Ask>(packed);
}

std::vector<program::Focus> KeyBookCopy::UnpackFocus(std::string_view packed) {
  return Unpack<program::Focus>(packed);
}

}  // namespace needlepoint::protocol

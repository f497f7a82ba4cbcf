// Asks and pins in a short form. A stream node names the same keys round after round and window
// after window, so it numbers them, and spells each out to a switch only once. Fields that have
// their default values are left out.
//
// The node takes for granted that what it sent has arrived. Each message has a digest of what its
// numbers stand for, so a switch that has missed one fails to read it, and never misreads it.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "bounds/hash_index.h"
#include "program/readout.h"

namespace needlepoint::protocol {

// The book is begun anew when it holds so many keys.
inline constexpr size_t kMaxBookKeys = 8'192;

// A stream node's, for all switches.
class KeyBook {
 public:
  std::string Pack(uint32_t switch_index, std::span<const program::Ask* const> asks);
  // Packs it once for them all, and so spells out each key that any of them lacks.
  void Pack(std::span<const uint32_t> switches, const std::vector<program::Focus>& focus,
            absl::FunctionRef<void(uint32_t switch_index, std::string packed)> send);

  // The switch lacks some key, so each is to be spelled out to it again.
  void Forget(uint32_t switch_index);

 private:
  struct Told {
    std::bitset<kMaxBookKeys> numbers;
    size_t count = 0;
  };
  struct Candidate {
    uint32_t hash = 0;
    uint32_t uses = 0;
  };
  struct Numbered {
    program::Key key;
    std::string spelling;
    uint32_t next = 0;  // What followed it last. Switches are mostly asked about the same keys.
  };
  class Packer;

  void MakeRoomFor(uint32_t switch_index);
  bool IsWorthANumber(const program::Key& key, size_t switches);

  uint8_t edition_ = 0;
  bounds::HashIndex numbers_;
  std::vector<Numbered> keys_;                       // By number.
  std::vector<Candidate> candidates_{kMaxBookKeys};  // By hash.
  std::vector<Told> told_;                           // By switch.
};

// What a switch has of one node's.
class KeyBookCopy {
 public:
  // Empty if the bytes are, or are damaged, or use a key that it lacks. Safe on any bytes.
  std::vector<program::Ask> UnpackAsks(std::string_view packed);
  std::vector<program::Focus> UnpackFocus(std::string_view packed);

  // Whether it has found a key lacking since the last call.
  bool TakeLack() { return std::exchange(lacks_, false); }

  void serialize(auto& archive) {  // NOLINT(readability-identifier-naming): cereal's name.
    archive(edition_, spellings_, places_, count_, lacks_);
  }

 private:
  class Unpacker;
  template <typename T>
  std::vector<T> Unpack(std::string_view packed);

  uint64_t edition_ = 0;
  std::string spellings_;         // Each after its length.
  std::vector<uint32_t> places_;  // By number: one past that of the length, or 0.
  size_t count_ = 0;
  bool lacks_ = false;
};

}  // namespace needlepoint::protocol

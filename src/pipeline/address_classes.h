// One longest-prefix lookup for all the tables that read an address field.
#pragma once

#include <span>
#include <vector>

#include "pipeline/column_scan.h"

namespace needlepoint::pipeline {

// An address's class is the index of the longest of `prefixes()` that holds it.
class AddressClasses {
 public:
  explicit AddressClasses(std::vector<Prefix> prefixes);

  // Sorted, and with those that hold all addresses.
  const std::vector<Prefix>& prefixes() const { return prefixes_; }

  // `address` has one word for IPv4 and four for IPv6.
  uint32_t Find(bool v6, const uint32_t* address) const;

  // Sets classes[i] for each packet i of the selection, which it uses up.
  void FindAll(const PacketBatch& batch, Word field, std::span<uint32_t> selection,
               uint32_t* classes) const;

 private:
  // A trie: a root of 16 bits for each IP version, then nodes of 8 bits. An entry is a class, or
  // kNode and where a node starts.
  static constexpr uint32_t kNode = 1U << 31;
  static constexpr uint32_t kRootBits = 16;

  void Insert(const Prefix& prefix, uint32_t value);

  std::vector<Prefix> prefixes_;
  std::vector<uint32_t> entries_;
};

}  // namespace needlepoint::pipeline

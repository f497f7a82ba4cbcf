// The different texts in a column of a file, each with a code.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace needlepoint::query {

// Codes are in the order in which the texts first came. The empty text has 0.
class ColumnTexts {
 public:
  // Only copies the cell, so that columns can then be encoded side by side.
  void Add(uint32_t line, std::string_view cell) { waiting_.Add(line, cell); }

  // The last cell once more, at no cost for its length.
  void AddAgain() { ++repeats_[waiting_.places.size()]; }

  // Appends the code of each cell that was added since the last call.
  void Encode(std::vector<uint32_t>& codes);

  // Frees the memory that only encoding needs.
  void EndEncoding() { entries_ = decltype(entries_)(); }

  size_t size() const { return known_.places.size(); }
  std::string_view operator[](size_t code) const { return known_[code]; }
  uint32_t FirstLineOf(size_t code) const { return known_.places[code].line; }
  bool AnyHas(char c) const { return known_.bytes.find(c) != std::string::npos; }

 private:
  // End to end.
  struct Texts {
    struct Place {
      uint32_t line = 0;
      uint32_t end = 0;
    };

    void Add(uint32_t line, std::string_view text) {
      bytes += text;
      places.push_back({line, static_cast<uint32_t>(bytes.size())});
    }
    std::string_view operator[](size_t index) const {
      const uint32_t begin = index > 0 ? places[index - 1].end : 0;
      return std::string_view(bytes).substr(begin, places[index].end - begin);
    }

    std::string bytes;
    std::vector<Place> places;
  };

  // It holds its text's hash, so that the set grows without reading the texts again.
  struct Entry {
    size_t hash = 0;
    uint32_t code = 0;
  };
  struct Sought {
    size_t hash = 0;
    std::string_view text;
    const Texts* known = nullptr;
  };
  struct ByText {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): Abseil's name.
    size_t operator()(const auto& one) const { return one.hash; }
    bool operator()(const Entry& a, const Entry& b) const { return a.code == b.code; }
    bool operator()(const Entry& a, const Sought& b) const {
      return a.hash == b.hash && (*b.known)[a.code] == b.text;
    }
  };

  Texts waiting_;
  std::map<size_t, uint32_t> repeats_;  // By how many of the waiting cells come before them.
  Texts known_ = {.places = {Texts::Place()}};
  absl::flat_hash_set<Entry, ByText, ByText> entries_;
};

}  // namespace needlepoint::query

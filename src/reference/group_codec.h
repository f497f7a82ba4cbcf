// Turns the rows of a `distinct` or `reduce` into groups of words, and back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "reference/expression.h"
#include "reference/group_table.h"

namespace needlepoint::reference {

class GroupCodec {
 public:
  // How a key column is stored.
  enum class Form : uint8_t { kHeaderNumber, kNumber, kIpv4, kIpv4Prefix, kIpv6, kPrefix, kText };

  // For step `index` of a query that outlives it. The keys that `leading` names come first in each
  // group; if it is empty, all of them lead.
  GroupCodec(const query::Query& query, uint32_t index, const std::vector<std::string>& leading,
             uint64_t seed);

  const GroupShape& shape() const { return shape_; }
  size_t leading_words() const { return leading_words_; }

  // One thread's means of reading groups from the step's input.
  class Packer {
   public:
    Packer(GroupCodec& codec, const Scope& input);

    // A group for each row that has every key and some argument. Valid until the next call.
    std::span<uint32_t> Pack(const Selection& rows);

   private:
    GroupCodec& codec_;
    ExpressionList keys_;
    ExpressionList arguments_;
    std::vector<uint32_t> groups_;
  };

  // Into the step's columns; returns the number of rows.
  size_t Unpack(GroupTable::Groups groups, const std::vector<Cells*>& columns) const;

 private:
  struct Place {
    Form form = Form::kNumber;
    size_t offset = 0;  // In words.
  };

  // An extra fold, which tells whether a min or a max has met any value.
  struct Presence {
    size_t aggregate = 0;
    size_t offset = 0;
  };

  void PackArguments(const std::vector<const Cells*>& arguments, const Selection& rows,
                     uint32_t* groups) const;
  void PackColumn(const Cells& cells, const Selection& rows, Place place, uint32_t* groups);
  void UnpackColumn(GroupTable::Groups groups, Place place, Cells& cells) const;
  uint32_t NumberOf(const std::string& text);

  const query::Step& step_;
  GroupShape shape_;
  size_t leading_words_ = 0;
  std::vector<Place> places_;  // By column.
  std::vector<Presence> presences_;

  // A text is stored as its position in `texts_`.
  mutable std::mutex texts_mutex_;
  std::deque<std::string> texts_;
  absl::flat_hash_map<std::string_view, uint32_t> text_numbers_;
};

}  // namespace needlepoint::reference

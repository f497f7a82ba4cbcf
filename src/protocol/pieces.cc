#include "protocol/pieces.h"

#include <boost/mp11/algorithm.hpp>

#include "base/wire.h"

namespace needlepoint::protocol {
namespace {

using program::Section;

// Every list in a section is one of records, so a new kind of record needs no code here.
void ForEachList(Section& one, Section& other, const auto& visit) {
  using Fields = boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Section>>;
  boost::mp11::mp_for_each<Fields>([&](auto field) {
    if constexpr (wire::kIsList<boost::pfr::tuple_element_t<field, Section>>) {
      visit(boost::pfr::get<field>(one), boost::pfr::get<field>(other));
    }
  });
}

}  // namespace

Section TakePiece(Section& section, int64_t tuples) {
  Section piece{.ask = section.ask};
  ForEachList(section, piece, [&](auto& from, auto& to) {
    const auto end = from.begin() + std::min(tuples, std::ssize(from));
    to.assign(std::move_iterator(from.begin()), std::move_iterator(end));
    from.erase(from.begin(), end);
    tuples -= std::ssize(to);
  });
  piece.mirrored = section.mirrored.TakeFirst(tuples);
  return piece;
}

void AddPiece(std::vector<Section>& answer, Section piece) {
  if (answer.empty() || answer.back().ask != piece.ask) return answer.push_back(std::move(piece));
  Section& earlier = answer.back();
  ForEachList(earlier, piece, [](auto& first, auto& rest) {
    std::ranges::move(rest, std::back_inserter(first));
    rest = std::move(first);
  });
  piece.mirrored = {earlier.mirrored.count + piece.mirrored.count,
                    std::move(earlier.mirrored.rows) + piece.mirrored.rows};
  earlier = std::move(piece);
}

}  // namespace needlepoint::protocol

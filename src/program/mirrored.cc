#include "program/mirrored.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace needlepoint::program {
namespace {

// A value is one of these, and then its bytes. Carried addresses are whole.
enum class Tag : char { kAbsent, kNumber, kV4, kV6, kText };

using Length = uint32_t;

template <typename T>
void Put(std::string& bytes, T number) {
  boost::endian::native_to_little_inplace(number);
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

// Reads from the front. Past the end it gives zeros, and remembers that.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes) : rest_(bytes) {}

  std::string_view Take(size_t size) {
    overran_ |= size > rest_.size();
    const std::string_view taken = overran_ ? std::string_view() : rest_.substr(0, size);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  template <typename T>
  T Take() {
    T number = 0;
    std::ranges::copy(Take(sizeof number), reinterpret_cast<char*>(&number));
    return boost::endian::little_to_native(number);
  }

  bool overran() const { return overran_; }
  bool AtEnd() const { return rest_.empty(); }

 private:
  std::string_view rest_;
  bool overran_ = false;
};

void PutValue(std::string& bytes, const Value& value) {
  const auto tag = [&](Tag which) { bytes.push_back(static_cast<char>(which)); };
  if (const auto* number = std::get_if<int64_t>(&value)) {
    tag(Tag::kNumber);
    Put(bytes, static_cast<uint32_t>(*number));
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    tag(Tag::kText);
    Put(bytes, static_cast<Length>(text->size()));
    bytes += *text;
  } else if (const auto* address = std::get_if<Prefix>(&value); address == nullptr) {
    tag(Tag::kAbsent);
  } else if (address->v6) {
    tag(Tag::kV6);
    Put(bytes, address->high);
    Put(bytes, address->low);
  } else {
    tag(Tag::kV4);
    Put(bytes, static_cast<uint32_t>(address->high >> 32));
  }
}

// False if what comes next is not of that type.
bool TakeValue(Cursor& cursor, Type type, CarriedValues& values) {
  switch (static_cast<Tag>(cursor.Take<char>())) {
    case Tag::kAbsent:
      values.emplace_back();
      return true;
    case Tag::kNumber:
      values.emplace_back(int64_t{cursor.Take<uint32_t>()});
      return type == Type::kNumber;
    case Tag::kV4:
      values.emplace_back(Prefix::V4(cursor.Take<uint32_t>()));
      return type == Type::kAddress;
    case Tag::kV6: {
      const auto high = cursor.Take<uint64_t>();
      values.emplace_back(Prefix::V6(high, cursor.Take<uint64_t>()));
      return type == Type::kAddress;
    }
    case Tag::kText:
      values.emplace_back(std::string(cursor.Take(cursor.Take<Length>())));
      return type == Type::kText;
  }
  return false;
}

}  // namespace

void Mirrored::Add(const CarriedValues& packet) {
  const size_t start = rows.size();
  Put(rows, Length{});
  for (const Value& value : packet) PutValue(rows, value);
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&rows[start]),
                                  rows.size() - start - sizeof(Length));
  ++count;
}

Mirrored Mirrored::TakeFirst(size_t packets) {
  Mirrored first{static_cast<uint32_t>(std::min<size_t>(packets, count))};
  size_t bytes = 0;
  Cursor cursor(rows);
  for (uint32_t i = 0; i < first.count; ++i)
    bytes += sizeof(Length) + cursor.Take(cursor.Take<Length>()).size();
  first.rows = rows.substr(0, bytes);
  rows.erase(0, bytes);
  count -= first.count;
  return first;
}

std::vector<std::string_view> Mirrored::Rows() const {
  std::vector<std::string_view> all;
  all.reserve(std::min<size_t>(count, rows.size() / sizeof(Length)));
  for (Cursor cursor(rows); all.size() < count;) {
    const std::string_view row = cursor.Take(cursor.Take<Length>());
    if (cursor.overran()) break;
    all.push_back(row);
  }
  return all;
}

std::optional<CarriedValues> UnpackMirrored(std::string_view row,
                                            const std::vector<Field>& carried) {
  Cursor cursor(row);
  CarriedValues values;
  for (const Field field : carried) {
    if (!TakeValue(cursor, Info(field).type, values)) return std::nullopt;
  }
  if (cursor.overran() || !cursor.AtEnd()) return std::nullopt;
  return values;
}

}  // namespace needlepoint::program

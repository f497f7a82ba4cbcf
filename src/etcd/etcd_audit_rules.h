// How an audit of a member's copy of the store pages through it, and what it concludes.
#pragma once

#include <span>

#include "etcd/etcd_grpc.h"

namespace needlepoint::etcd {

// A record that a member's copy has wrong, or lacks.
struct Damage {
  enum class Kind : uint8_t {
    kRepairable,  // Another member has it right.
    kLost,        // Its checksum fails, and no member that was asked has it right.
    kDisputed,    // Two copies differ, and nothing shows which is right.
  };

  std::string key;
  Kind kind = Kind::kRepairable;
  bool operator==(const Damage&) const = default;
};

// Whether all its checksums hold, so that another copy need only show the same keys and revisions.
bool VouchesForItsValues(const Page& page);

// Whether the page needs no other witness than this one, which may lack its values if so.
bool IsConfirmedBy(const Page& page, const Page& witness);

// Of pages that were read alike. A record is right if its checksum holds and no other copy can
// dispute it, or if a second disk has it. `on_disk` asks that of a stopped member's, if any.
std::vector<Damage> FindDamage(const Page& page, std::span<const Page> witnesses,
                               const std::function<bool(std::string_view stored)>& on_disk);

// etcd walks all keys of a range however few it gives, and limits their number but not their bytes.
// So this narrows the range where keys are many, and raises the limit where records are small.
class Pager {
 public:
  store::Operation Read() const;
  bool Advance(const Page& page);  // False if that was the last.
  void Shrink() { limit_ = kLeastLimit; }

 private:
  static constexpr int64_t kLeastLimit = 32;

  std::string next_ = std::string(1, '\0');
  size_t shared_ = 0;  // The range has the keys that share so many characters with `next_`.
  int64_t limit_ = kLeastLimit;
};

}  // namespace needlepoint::etcd

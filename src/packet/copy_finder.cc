#include "packet/copy_finder.h"

#include <fmt/core.h>

namespace needlepoint {
namespace {

constexpr uint64_t kRecordsAtStart = 2'000;

}  // namespace

void CopyFinder::Check(const CaptureReader& reader, const CaptureReader::Record& record) {
  out_of_order_ |= reader.HasSeveralInterfaces() && record.time < latest_ - kLongestForwarding;
  latest_ = std::max(latest_, record.time);
  if (directed_.Add(record, reader.record(), copies_)) return;
  if (reader.HasSeveralInterfaces()) {
    undirected_.Add(record, reader.record(), record.frame.in_port, copies_);
  } else if (searching_one_link_ && record.frame.link == Link::kEthernet) {
    const std::string_view sender = After(record.frame.bytes, 6).substr(0, 6);
    by_sender_.Add(record, reader.record(), MixBytes(0, sender), on_one_link_);
    if (++searched_on_one_link_ == kRecordsAtStart) {
      searching_one_link_ = ShowsBothSidesOfARouter();
    }
  }
}

Copies CopyFinder::Finish(std::vector<std::string>& warnings) {
  if (searching_one_link_ &&
      (searched_on_one_link_ >= kRecordsAtStart || ShowsBothSidesOfARouter())) {
    copies_.Add(on_one_link_);
  }
  if (copies_.count() > 0) {
    warnings.push_back(fmt::format("{} frames show a packet for the second time, and are left out",
                                   copies_.count()));
  }
  if (!copies_.doubtful().empty()) {
    warnings.emplace_back(
        "some of those may be other packets, so their windows are degraded; to be sure, capture "
        "with `tcpdump -i any -y LINUX_SLL2`, or only what comes in");
  }
  if (out_of_order_) {
    warnings.emplace_back(
        "its interfaces are out of time order, so a packet that crossed two may count twice; "
        "`reordercap` sorts it");
  }
  return std::move(copies_);
}

}  // namespace needlepoint

// Divides a query into scans of packets, which each switch runs over its recording, and the steps
// that read those scans' rows.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/status.h"
#include "bounds/expression.h"
#include "packet/packet.h"
#include "query/query.h"

namespace needlepoint::past {

struct Scan {
  // Whether all the packets that it passes are from or to these nets, which are merged.
  bool KeepsTo(const std::vector<Prefix>& nets) const;

  std::vector<query::Step> steps;  // Filters, maps and lookups, one after another.
  query::Step grouping;            // A reduce or a distinct.
  // By aggregate that the query shows: the place in a group's values of a hidden one that adds up
  // only the first few bytes of each packet, or 0. Small packets then get bounds of their own size.
  std::vector<size_t> small_parts;
  bool lists = false;  // A group then stands for a row for each of its packets.
  int64_t lag = 0;     // It is of so many of the query's windows before the result's.
};

struct ScannedQuery {
  uint64_t Fingerprint() const;

  std::vector<Scan> scans;
  std::vector<query::Step> steps;  // Each kLeaf is a scan.
};

// `length` is that of one result's window. Bad input if a recording cannot answer the query.
absl::StatusOr<ScannedQuery> DivideIntoScans(query::Query query, Nanos length);

// Runs a scan's steps over one packet at a time. The scan must outlive it.
class PacketSteps {
 public:
  explicit PacketSteps(const Scan& scan);
  PacketSteps(const PacketSteps&) = delete;
  PacketSteps& operator=(const PacketSteps&) = delete;

  void SetOrigin(const std::string& switch_name, const std::string& site);

  // Whether the packet is in a group. It may be if the fields that decide were cut off.
  bounds::Truth Run(const Packet& packet);
  // Leaves what any packet could give that has no length over `longest`. False if none passes.
  bool RunAny(uint32_t longest);

  // The grouping's items, and then the arguments of its aggregates.
  std::span<const bounds::Bound> output() const { return std::span(row_.cells).last(outputs_); }

 private:
  struct Operation {
    std::vector<Field> first_read;
    bounds::Expression expression;
    std::optional<size_t> column;  // That it sets. Without one, it is a filter.
    bool required = false;         // A packet without the value is dropped.
  };

  void Add(const query::Expr& expr, bool sets, bool required);
  bounds::Truth Apply(const Operation& operation);

  const Scan& scan_;
  bounds::Work work_;
  bounds::Relation
      scope_;  // The fields, and then all that is computed. What is hidden has no name.
  std::vector<bool> is_read_;  // By field.
  std::vector<Operation> operations_;
  size_t outputs_ = 0;
  bounds::Row row_;
};

}  // namespace needlepoint::past

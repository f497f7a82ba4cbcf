// Which of the admitted queries have all their tuples reserved. The others have a fallback.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

int64_t Reserved(const std::vector<AllocatedQuery>& queries);

// The tuples by which reservations may still grow; below 0 if they have taken some of the room that
// is kept for surges.
int64_t TuplesToReserve(const std::vector<AllocatedQuery>& queries, const Config& config);

// Gives a first plan's queries their reservations, the cheapest for their worth first. Returns for
// each why it has a fallback, or nothing.
std::vector<std::string> ReserveFirst(std::vector<AllocatedQuery>& queries, const Network& network);

// Books newcomers' reservations beside those of the running queries.
class Bookings {
 public:
  Bookings(const std::vector<AllocatedQuery>& running, const Network& network);

  // Fails if the cluster is too full for it, which makes it late.
  absl::Status Book(const std::string& name, int64_t tuples, bool coarse);

 private:
  const Network& network_;
  std::map<std::string, int64_t> held_;
  int64_t taken_ = 0;
};

// Gives the late queries that have none a fallback.
void GiveFallbacks(std::vector<AllocatedQuery>& queries, const Network& network);

// Reserves all the tuples of queries that have a fallback, as far as room was freed. A late query
// also waits until it has whole tables and the others are `calm`. Returns whether any were.
bool DropFallbacks(std::vector<AllocatedQuery>& queries, bool calm, const Network& network);

}  // namespace needlepoint::allocate

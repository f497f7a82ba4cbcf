#include "rig/meter.h"

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>

namespace needlepoint::rig {
namespace {

template <typename T>
std::string NameOfType() {
  if (std::is_same_v<T, protocol::PeerMessage>) return "PeerMessage";
  const std::string name = boost::core::demangle(typeid(T).name());
  return name.substr(name.rfind(':') + 1);
}

}  // namespace

void Meter::NoteSent(const protocol::Message& message, size_t bytes) {
  ++counts_[message.index()];
  bytes_[message.index()] += static_cast<int64_t>(bytes);
}

void Meter::NoteTakenIn(const protocol::Message& message) {
  if (const auto* peer = std::get_if<protocol::PeerMessage>(&message)) {
    const auto* part = std::get_if<protocol::PartReport>(peer);
    tuples_[kPeers] += part != nullptr ? part->Tuples() : 1;
    return;
  }
  const auto* report = std::get_if<protocol::Report>(&message);
  ++tuples_[report != nullptr ? kMarks : kOthers];
  if (report == nullptr) return;
  for (const program::Section& section : report->sections) {
    int64_t left = section.Tuples();
    const auto note = [&](Kind kind, int64_t tuples) {
      tuples_[kind] += tuples;
      left -= tuples;
    };
    note(kHeaders, section.HasHeader() ? 1 : 0);
    note(kListed, std::ssize(section.entries));
    note(kKeys, std::ssize(section.keys) + std::ssize(section.hot));
    note(kSpills, std::ssize(section.spills) + std::ssize(section.drawn) + section.mirrored.count);
    note(kSightings, std::ssize(section.sightings));
    tuples_[kOthers] += left;
  }
}

void Meter::Add(const Meter& other) {
  const auto add = [](auto& to, const auto& more) {
    std::ranges::transform(to, more, to.begin(), std::plus());
  };
  add(tuples_, other.tuples_);
  add(counts_, other.counts_);
  add(bytes_, other.bytes_);
}

nlohmann::ordered_json Meter::Tuples() const {
  nlohmann::ordered_json by_kind;
  for (size_t kind = 0; kind < tuples_.size(); ++kind) by_kind[kKindNames[kind]] = tuples_[kind];
  return by_kind;
}

nlohmann::ordered_json Meter::Messages() const {
  nlohmann::ordered_json by_type = nlohmann::ordered_json::object();
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kTypes>>([&](auto type) {
    if (counts_[type] == 0) return;
    by_type[NameOfType<std::variant_alternative_t<type, protocol::Message>>()] = {
        {"count", counts_[type]}, {"bytes", bytes_[type]}};
  });
  return by_type;
}

}  // namespace needlepoint::rig

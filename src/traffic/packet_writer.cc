#include "traffic/packet_writer.h"

#include <cstring>

#include "traffic/applications.h"

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "traffic/packet_writer.cc"
#include <hwy/foreach_target.h>

#include "traffic/hosts_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::traffic::HWY_NAMESPACE {
namespace {

constexpr size_t kChunk = 64;  // Packets that go through each step together.
// The many short flows of a switch outgrow the caches.
constexpr size_t kFlowsPrefetched = 32;

// Half of a Packet. Each instruction set moves it in as few pieces as it can.
using Half = uint32_t __attribute__((vector_size(sizeof(Packet) / 2)));
using Pairs = uint64_t __attribute__((vector_size(sizeof(Half))));
static_assert(sizeof(Flows::Ends) == sizeof(Half) && sizeof(FlowWriter::Shape) == sizeof(Half));

// A flow's packets alternate between even and odd variants.
HWY_INLINE Numbers ShapeOf(Numbers patterns, Numbers k, uint32_t packets) {
  const Numbers role =
      Choose(k == packets - 1, Flows::kLast, Choose(k < Flows::kMiddle, k, Flows::kMiddle));
  const Numbers pattern = ShiftEachRight(patterns >> 32, role << 3) & 0xff;
  const Numbers variant = ((patterns + Times32(k, 0x9e3779b9)) >> 28 & 14) | (k & 1);
  static_assert(FlowWriter::kVariants == 1 << 4);
  return pattern << 4 | variant;
}

HWY_INLINE Mask IsMultipleOf5(Numbers x) {
  // Both 2^32 and 2^16 leave a remainder of 1.
  const Numbers halves = Low32(x) + (x >> 32);
  return ((halves & 0xffff) + (halves >> 16)) % Divisor(5) == 0;
}

}  // namespace

void LayOutBatch(PacketBatch& batch, Nanos start, Nanos gap, uint32_t first, uint32_t step,
                 Placer::List& places) {
  Numbers times = Counting(start, gap);
  for (size_t i = 0; i < batch.size; i += kLanes, times = times + gap * kLanes)
    Store(times, reinterpret_cast<uint64_t*>(&batch.times[i]));
  std::memset(batch.payloads.data(), 0, batch.size * sizeof batch.payloads[0]);

  const hn::CappedTag<uint32_t, 2 * kMostLanes> tag;
  const uint32_t lanes = hn::Lanes(tag);
  const uint32_t size = batch.size;
  for (uint32_t i = 0; i < lanes; ++i, first += step, first -= first >= size ? size : 0)
    places[i] = first;
  const auto stride = hn::Set(tag, lanes * step % size);
  auto next = hn::LoadU(tag, places.data());
  for (size_t i = lanes; i < size; i += lanes) {
    next = hn::Add(next, stride);
    next = hn::Min(next, hn::Sub(next, hn::Set(tag, size)));
    hn::StoreU(next, tag, &places[i]);
  }
}

void WritePackets(const Flows& flows, size_t first, size_t count, const uint32_t* ks,
                  uint32_t packets, Placer& placer) {
  const auto* const shapes = reinterpret_cast<const char*>(FlowWriter::Get().shapes());
  PacketBatch& batch = placer.batch();
  for (const size_t end = first + count; first < end; first += kChunk, ks += kChunk) {
    const size_t size = std::min(kChunk, end - first);
    const Flows::Ends* const ends = &flows.ends[first];
    const uint64_t* const owns = &flows.owns[first];
    const uint64_t* const patterns = &flows.patterns[first];
    const uint32_t* const places = placer.Take(size);
    alignas(64) std::array<uint64_t, kChunk> offsets;
    uint64_t unfinished = 0;
    for (size_t i = 0; i < size; i += kLanes) {
      __builtin_prefetch(patterns + i + kFlowsPrefetched);
      __builtin_prefetch(owns + i + kFlowsPrefetched);
      const Numbers shape = ShapeOf(Load(patterns + i), Load(ks + i), packets);
      Store(shape << std::countr_zero(sizeof(Half)), &offsets[i]);
      unfinished |= BitsOf(FlowWriter::kFirstUnfinishedShape - 1 < shape) << i;
    }
    Packet* const to = batch.packets.data();
#pragma GCC unroll 4
    for (size_t i = 0; i < size; ++i) {
      __builtin_prefetch(ends + i + kFlowsPrefetched);
      Half head;
      Half tail;
      std::memcpy(&head, ends + i, sizeof head);
      std::memcpy(&tail, shapes + offsets[i], sizeof tail);
      tail |= reinterpret_cast<Half>(Pairs{} + owns[i]) & Half{~0U, 0, 0, 0, 0, ~0U, 0, 0};
      uint32_t* const words = to[places[i]].words.data();
      std::memcpy(words, &head, sizeof head);
      std::memcpy(words + kPortsWord, &tail, sizeof tail);
    }
    for (unfinished &= ~uint64_t{0} >> (kChunk - size); unfinished != 0;
         unfinished &= unfinished - 1) {
      const int i = std::countr_zero(unfinished);
      FlowWriter::Finish(patterns[i], ks[i], places[i], batch);
    }
  }
}

void WriteSyns(const SynFlood& flood, const WeightedChoice* choice, uint64_t first, uint64_t step,
               size_t count, Placer& placer) {
  alignas(64) std::array<uint64_t, 2 * kChunk> bots;
  alignas(64) std::array<uint64_t, kChunk> victims;
  alignas(64) std::array<uint64_t, kChunk> ports;  // Above them, which shape.
  const auto* const addresses = flood.victims.data();
  Packet* const packets = placer.batch().packets.data();
  Numbers seeds = Counting(first, step);
  for (size_t done = 0; done < count; done += kChunk) {
    const size_t size = std::min(kChunk, count - done);
    for (size_t i = 0; i < size; i += kLanes, seeds = seeds + step * kLanes) {
      const Numbers hash = Mix(seeds);
      Store(choice != nullptr ? Draw(*choice, hash) : Spread(hash >> 32, flood.victims.size()),
            &victims[i]);
      const Addresses bot = BotOf(flood.key, flood.v6, hash);
      hn::StoreInterleaved2(SwapHalves(bot.high).lanes, SwapHalves(bot.low).lanes, Tag(),
                            &bots[2 * i]);
      Store(InField(Field::kTcpSrcPort, EphemeralPort(hash)) |
                InField(Field::kTcpDstPort, Choose((hash & 3) == 0, kHttpPort, kHttpsPort)) |
                OrZero(IsMultipleOf5(hash), uint64_t{1} << 32),
            &ports[i]);
    }
    const uint32_t* const places = placer.Take(size);
    for (size_t i = 0; i < size; ++i) {
      uint32_t* const words = packets[places[i]].words.data();
      std::memcpy(words + kSrcWord, &bots[2 * i], sizeof *addresses);
      std::memcpy(words + kDstWord, &addresses[victims[i]], sizeof *addresses);
      Half tail;
      std::memcpy(&tail, &flood.shapes[ports[i] >> 32].words[kPortsWord], sizeof tail);
      std::memcpy(words + kPortsWord, &tail, sizeof tail);
      words[kPortsWord] = static_cast<uint32_t>(ports[i]);
    }
  }
}

}  // namespace needlepoint::traffic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::traffic {

HWY_EXPORT(LayOutBatch);
HWY_EXPORT(WritePackets);
HWY_EXPORT(WriteSyns);

void LayOutBatch(PacketBatch& batch, Nanos start, Nanos gap, uint32_t first, uint32_t step,
                 Placer::List& places) {
  HWY_DYNAMIC_DISPATCH(LayOutBatch)(batch, start, gap, first, step, places);
}

void WritePackets(const Flows& flows, size_t first, size_t count, const uint32_t* ks,
                  uint32_t packets, Placer& placer) {
  HWY_DYNAMIC_DISPATCH(WritePackets)(flows, first, count, ks, packets, placer);
}

void WriteSyns(const SynFlood& flood, const WeightedChoice* choice, uint64_t first, uint64_t step,
               size_t count, Placer& placer) {
  HWY_DYNAMIC_DISPATCH(WriteSyns)(flood, choice, first, step, count, placer);
}

}  // namespace needlepoint::traffic
#endif

#include <gtest/gtest.h>

#include "base/wire.h"
#include "packet/timeline.h"
#include "program/preview_lead.h"
#include "rig/fleet.h"
#include "rig/test_scenario.h"

namespace needlepoint::rig {
namespace {

// Every entry, every spill and every sighting of every view.
std::string AllOf(const Counted& counted, const program::Program& program) {
  std::string answers;
  for (const program::View& view : program.views) {
    constexpr uint32_t kLimit = 1'000'000;
    const program::Ask ask{.view = view.id,
                           .limit = kLimit,
                           .summary = true,
                           .cutoff = 0,
                           .fetches = {{.limit = kLimit}}};
    const program::Ask look{.limit = kLimit, .looks = {{.view = view.id, .cutoff = 1}}};
    answers += wire::Encode(counted.snapshot->Answer(ask), counted.preview->Answer(look));
  }
  return answers;
}

// As a switch on the wall clock reads them.
Counted CountDirectly(emulator::DataPlane& plane, const Lanes& lanes, Window window, Nanos length) {
  Counted counted;
  plane.Begin(window);
  for (Nanos percent = 1; percent <= 100; ++percent) {
    const Nanos read = length * percent / 100;
    for (const auto& lane : lanes) {
      EXPECT_TRUE(ReadUntil(*lane, window * length + read, [&](const PacketBatch& batch) {
                    plane.Process(batch);
                  }).ok());
    }
    if (read == length - program::PreviewLead(length)) counted.preview = plane.Peek();
  }
  counted.snapshot = plane.Seal();
  return counted;
}

TEST(Fleet, ASwitchAnswersAsItsOwnEmulatorWould) {
  constexpr uint32_t kSwitch = 2;
  TestScenario scenario;
  scenario.Run();
  const Network network = Network::Of(Must(deploy::LoadInputs(scenario.experiment.inputs)));
  const Traffic& traffic = network.traffic;
  const Window first = traffic.timeline.AtOrAfter(0);
  const Cache cache(scenario.experiment.cache);
  const auto program =
      std::make_shared<program::Program>(cache.ReadTables(first).value_or(Tables{}).program);
  ASSERT_GT(program->views.size(), 10);

  Fleet fleet(network, cache, 0);
  const auto served = fleet.PlaneFor(kSwitch);
  const auto own =
      emulator::DataPlane::Create(network.limits, traffic.window_length, traffic.topology, kSwitch);
  ASSERT_TRUE(served->Install(program).ok() && own->Install(program).ok());
  const Lanes lanes = Must(traffic.open(kSwitch));
  for (Window window = first; window < first + 3; ++window) {
    const Counted expected = CountDirectly(*own, lanes, window, traffic.window_length);
    served->Begin(window);
    EXPECT_EQ(Must(fleet.Make(window, 2)).counted, window != first);
    EXPECT_TRUE(AllOf({served->Peek(), served->Seal()}, *program) == AllOf(expected, *program));

    for (const program::View& view : program->views) {
      program::Focus focus{.tap = view.tap};
      const auto heaviest = expected.snapshot->Answer({.view = view.id, .limit = 9, .cutoff = 0});
      for (const auto& entry : heaviest.value_or(program::Section{}).entries)
        focus.pins.push_back(entry.key);
      own->Apply(focus);
      served->Apply(focus);
    }
  }
}

}  // namespace
}  // namespace needlepoint::rig

#include "node/fixed_settings.h"

#include <gmock/gmock.h>

#include "base/time_format.h"
#include "control/allocation_log.h"
#include "store/keys.h"
#include "store/memory_store.h"
#include "store/result_log.h"

namespace needlepoint::node {
namespace {

using Edit = std::function<void(deploy::ClusterFile&)>;

constexpr Nanos kNow = 1'800'000'000'123'456'789;

class FixedSettingsTest : public testing::Test {
 protected:
  // Leaves what a release that recorded no settings would.
  void Begin(const allocate::Allocation& plan = {}) {
    start_ = ChooseStart(cluster_, kNow);
    store::Publication first =
        control::PrepareAllocation(plan, control::MakeCatalog(plan), nullptr, 1);
    for (const store::Txn& txn : first.body) ASSERT_TRUE(database_.Apply(txn).ok());
    ASSERT_TRUE(database_.Apply(first.commit).ok());
  }

  absl::Status CheckAfter(const Edit& edit) {
    deploy::ClusterFile edited = cluster_;
    edit(edited);
    return CheckFixedSettings(loop_, store_, edited, start_);
  }

  void ExpectRefused(const std::vector<Edit>& edits) {
    EXPECT_EQ(CheckAfter([](auto&) {}), absl::OkStatus());
    for (size_t i = 0; i < edits.size(); ++i) {
      EXPECT_TRUE(absl::IsInvalidArgument(CheckAfter(edits[i]))) << "edit " << i;
    }
  }

  const Edit shorter_ = [](auto& file) { file.config.window_length = kSecond; };
  const Edit longer_ = [](auto& file) { file.config.window_length = 6 * kSecond; };
  const Edit faster_ = [](auto& file) { file.speed *= 2; };
  const Edit other_timeline_ = [](auto& file) { file.timeline.stretches = {{7, kNever}}; };
  deploy::ClusterFile cluster_;
  StartRecord start_;
  runtime::EventLoop loop_{1};
  store::MemoryDatabase database_;
  store::MemoryStore store_{loop_, database_};
};

TEST_F(FixedSettingsTest, AFileMustHaveThoseThatWereRecorded) {
  cluster_.timeline.stretches = {{5, 9}, {20, 30}};
  cluster_.speed = 0.1;
  Begin();
  AdoptFixedSettings(store_, cluster_);
  ExpectRefused({shorter_, faster_, other_timeline_,
                 [](auto& file) { file.timeline.stretches[0].last = 10; },
                 [](auto& file) { file.config.strategy = Strategy::kSampling; }});
  EXPECT_THAT(std::string(CheckAfter(shorter_).message()), testing::HasSubstr("with window 3s"));
  EXPECT_EQ(CheckAfter([](auto& file) {
              file.timeline.stretches[1].last = kNever;
              file.config.budget /= 2;
              file.config.strategy = Strategy::kSonata;
            }),
            absl::OkStatus());
}

TEST_F(FixedSettingsTest, AnEarlierStoreOnTheWallClockShowsThemByItsStart) {
  Begin();
  ExpectRefused({shorter_, longer_, faster_, other_timeline_});
}

TEST_F(FixedSettingsTest, SoDoesOneAtAnotherSpeed) {
  cluster_.speed = 0.5;
  Begin();
  ExpectRefused({shorter_, longer_, faster_, other_timeline_});
}

TEST_F(FixedSettingsTest, AnEarlierStoreOnATimelineShowsItsWindowByAResult) {
  cluster_.timeline.stretches = {{5, kNever}};
  Begin();
  const store::PackedLine line =
      store::PackLine(fmt::format(R"({{"start":"{}"}})", FormatInstant(15 * kSecond))).value();
  store::Txn commit;
  store::AddCommit(commit, {}, "total", std::array{store::NewResult{5, &line}}, kNow);
  ASSERT_TRUE(database_.Apply(commit).ok());
  ExpectRefused({shorter_, longer_, other_timeline_, [](auto& file) { file.timeline = {}; }});
}

TEST_F(FixedSettingsTest, AnEarlierStoreShowsSamplingByItsPlan) {
  cluster_.config.strategy = Strategy::kSampling;
  allocate::Allocation plan;
  allocate::Tap& tap = plan.queries.emplace_back().taps.emplace_back();
  tap.source.shape.kind = program::TableKind::kMirror;
  tap.thinning = 2'000;
  Begin(plan);
  ExpectRefused({[](auto& file) { file.config.strategy = Strategy::kNeedlepoint; }});
}

}  // namespace
}  // namespace needlepoint::node

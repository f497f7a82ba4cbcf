#include "past/sweeper.h"

#include <gtest/gtest.h>

#include <fstream>
#include <functional>
#include <memory>
#include <string>

#include "base/file.h"
#include "runtime/virtual_time.h"

namespace needlepoint::past {
namespace {

namespace fs = std::filesystem;

class SweeperTest : public testing::Test {
 protected:
  fs::path Put(const std::string& folder, const char* name = "dense.0.0.samples") const {
    fs::create_directories(root_.path() / folder);
    std::ofstream(root_.path() / folder / name) << "x";
    return root_.path() / folder / name;
  }

  std::unique_ptr<runtime::VirtualEnvironment> Launch(const std::string& own = "") {
    auto process = std::make_unique<runtime::VirtualEnvironment>(time_);
    StartSweeping({ours_,
                   own.empty() ? fs::path() : ours_ / own,
                   {ours_ / "down"},
                   std::bind_front(&runtime::Environment::After, process.get())},
                  *process);
    return process;
  }

  const TemporaryFolder root_;
  const fs::path ours_ = root_.path() / "ours";
  runtime::VirtualTime time_{0};
};

TEST_F(SweeperTest, DeletesOnlyTheSamplesThatNoSwitchContinues) {
  const fs::path removed = Put("ours/removed");
  const fs::path down = Put("ours/down");
  const fs::path note = Put("ours/down", "note");
  const fs::path running = Put("ours/running");
  const fs::path foreign = Put("theirs/removed");
  fs::create_directory_symlink(foreign.parent_path(), ours_ / "link");
  const auto planner = Launch();
  const auto its_switch = Launch("running");
  time_.RunFor(kUnexpectedLife - kSweepPeriod);
  EXPECT_TRUE(fs::exists(removed));
  time_.RunFor(2 * kSweepPeriod);
  EXPECT_FALSE(fs::exists(removed.parent_path()));
  EXPECT_TRUE(fs::exists(down));
  its_switch->Pause();
  time_.RunFor(kExpectedLife);
  EXPECT_FALSE(fs::exists(down));
  for (const fs::path& kept : {note, running, foreign}) EXPECT_TRUE(fs::exists(kept)) << kept;
}

TEST_F(SweeperTest, ARestartAWrongClockOrANewFolderCostsNothing) {
  const auto planner = Launch();
  auto its_switch = Launch("a");
  const fs::path file = Put("ours/a");
  planner->SetClockError(2 * kExpectedLife);
  for (int restart = 0; restart < 3; ++restart) {
    time_.RunFor(2 * kUnexpectedLife);
    its_switch.reset();
    time_.RunFor(kUnexpectedLife - kSweepPeriod);
    its_switch = Launch("a");
  }
  EXPECT_TRUE(fs::exists(file));
  fs::remove_all(ours_);
  Put("ours/a");
  time_.RunFor(2 * kUnexpectedLife);
  EXPECT_TRUE(fs::exists(file));
  its_switch.reset();
  time_.RunFor(2 * kUnexpectedLife);
  EXPECT_FALSE(fs::exists(file));
}

}  // namespace
}  // namespace needlepoint::past

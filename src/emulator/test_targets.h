// For tests of code that Highway compiles once for each instruction set.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace needlepoint::emulator {

// Of those that this CPU has.
void OnEveryInstructionSet(auto test) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace needlepoint::emulator

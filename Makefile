# The targets install the Debian packages that they lack, as root or through sudo.

BUILD ?= build
# One job a core, but no more than one for each 2 GB of memory.
JOBS ?= $(shell awk -v cores=$$(nproc) \
  '/MemTotal/ { fit = int($$2 / 2000000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
SANITIZERS ?= address,undefined
export FUZZ_SECONDS ?= 30

comma := ,
SANITIZED := $(BUILD)-$(subst $(comma),-,$(SANITIZERS))
# Work without deadlines shares this lock. Whatever runs on the wall clock holds it alone.
LOCK := $(BUILD)/machine.lock
SHARED_LOCKS := -DNEEDLEPOINT_LOCKS=$(abspath $(BUILD))/locks
TEST := .ci/test $(LOCK) $(JOBS)
compile = flock --shared --close $(LOCK) .ci/phase "$(1): compile" cmake --build $(1) --target $(2)
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export PATH := $(PATH):$(abspath $(BUILD))

.PHONY: all configure demo test test-all sanitized sanitize-untimed sanitize fuzzers fuzz lint format package bench clean jobs

all: configure
	cmake --build $(BUILD)

configure:
	@packaging/install-packages build
	@packaging/find-etcd $(BUILD)
	@test -f $(BUILD)/build.ninja || cmake -B $(BUILD) -G Ninja

demo: all
	$(BUILD)/needlepoint demo

# It needs no root, and no package but those of the build.
test: configure
	$(call compile,$(BUILD),all tests)
	$(TEST) "untimed tutorials" $(BUILD)

# .ci/run names its other builds in ALSO, so that all tests on the wall clock share one phase.
test-all: test
	@packaging/install-packages test
	$(TEST) timed $(BUILD) $(ALSO)

sanitized: configure
	@packaging/install-packages sanitize
	cmake -B $(SANITIZED) -G Ninja $(SHARED_LOCKS) -DNEEDLEPOINT_SANITIZE=$(SANITIZERS)
	$(call compile,$(SANITIZED),tests)

sanitize-untimed: sanitized
	$(TEST) untimed $(SANITIZED)

sanitize: sanitize-untimed
	@packaging/install-packages test
	$(TEST) timed $(SANITIZED)

fuzzers: configure
	@packaging/install-packages sanitize
	CXX=clang++-22 cmake -B $(BUILD)-fuzz -G Ninja $(SHARED_LOCKS) -DNEEDLEPOINT_SANITIZE=fuzzer-no-link,address,undefined
	$(call compile,$(BUILD)-fuzz,fuzzers)

fuzz: fuzzers
	$(TEST) timed $(BUILD)-fuzz

# clang-tidy reads each source alone, so it also finds the includes that a batch would hide.
lint: configure
	@packaging/install-packages test lint
	cmake -B $(BUILD)-lint -G Ninja -DCMAKE_UNITY_BUILD=OFF
	flock --shared --close $(LOCK) .ci/phase lint .ci/lint $(BUILD)-lint $(JOBS) $(SINCE)

format:
	git ls-files '*.h' '*.cc' | xargs clang-format -i

package: all
	@packaging/install-packages package
	packaging/make-packages $(BUILD) dist

bench: all
	@packaging/install-packages bench
	cmake --build $(BUILD) --target live_link two_way
	NEEDLEPOINT=$(abspath $(BUILD))/needlepoint /usr/bin/python3 bench/run.py $(ARGS)

jobs:
	@echo $(JOBS)

clean:
	rm -rf $(BUILD) $(BUILD)-address-undefined $(BUILD)-thread $(BUILD)-fuzz $(BUILD)-lint dist

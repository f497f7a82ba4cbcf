# The targets install the Debian packages that they lack, as root or through sudo.

BUILD ?= build
# One job a core, but no more than one for each 2 GB of memory.
JOBS ?= $(shell awk -v cores=$$(nproc) \
  '/MemTotal/ { fit = int($$2 / 2000000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
SANITIZERS ?= address,undefined
FUZZ_SECONDS ?= 30

comma := ,
SANITIZED := $(BUILD)-$(subst $(comma),-,$(SANITIZERS))
# Work without deadlines shares this lock. Whatever runs on the wall clock holds it alone.
LOCK := $(BUILD)/machine.lock
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export PATH := $(PATH):$(abspath $(BUILD))

.PHONY: all configure demo test sanitize fuzz lint format package bench clean jobs

all: configure
	cmake --build $(BUILD)

configure:
	@packaging/install-packages build
	@packaging/find-etcd $(BUILD)
	@test -f $(BUILD)/build.ninja || cmake -B $(BUILD) -G Ninja

demo: all
	$(BUILD)/needlepoint demo

test: configure
	@packaging/install-packages test
	.ci/test $(LOCK) $(BUILD) $(JOBS) all tests

# The unit tests under sanitizers. ThreadSanitizer needs a fixed address space, hence setarch.
sanitize: configure
	@packaging/install-packages test
	cmake -B $(SANITIZED) -G Ninja -DNEEDLEPOINT_SANITIZE=$(SANITIZERS)
	setarch -R .ci/test $(LOCK) $(SANITIZED) $(JOBS) tests

fuzz: configure
	@packaging/install-packages fuzz
	CXX=clang++-22 cmake -B $(BUILD)-fuzz -G Ninja -DNEEDLEPOINT_SANITIZE=fuzzer-no-link,address,undefined
	flock --shared --close $(LOCK) .ci/phase "$(BUILD)-fuzz: compile" cmake --build $(BUILD)-fuzz --target fuzzers
	flock --exclusive --close $(LOCK) .ci/phase "$(BUILD)-fuzz: fuzz" .ci/fuzz $(BUILD)-fuzz $(FUZZ_SECONDS) $(JOBS)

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

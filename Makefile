# The targets install the Debian packages that they lack, as root or through sudo.

BUILD ?= build
# One job a core, but no more than one for each 1.5 GB of memory.
JOBS ?= $(shell awk -v cores=$$(nproc) \
  '/MemTotal/ { fit = int($$2 / 1500000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
SANITIZERS ?= address,undefined
FUZZ_SECONDS ?= 30

comma := ,
SANITIZED := $(BUILD)-$(subst $(comma),-,$(SANITIZERS))
CTEST := ctest --output-on-failure --no-tests=error -j $(JOBS)
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export PATH := $(PATH):$(abspath $(BUILD))

.PHONY: all configure demo test sanitize fuzz lint format package bench clean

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
	cmake --build $(BUILD) --target all tests
	$(CTEST) --test-dir $(BUILD) --label-exclude end_to_end
	$(CTEST) --test-dir $(BUILD) --label-regex end_to_end

# The unit tests under sanitizers. ThreadSanitizer needs a fixed address space, hence setarch.
sanitize: configure
	@packaging/install-packages test
	cmake -B $(SANITIZED) -G Ninja -DNEEDLEPOINT_SANITIZE=$(SANITIZERS)
	cmake --build $(SANITIZED) --target tests
	setarch -R $(CTEST) --test-dir $(SANITIZED) --label-regex unit

fuzz: configure
	@packaging/install-packages fuzz
	CXX=clang++-22 cmake -B $(BUILD)-fuzz -G Ninja -DNEEDLEPOINT_SANITIZE=fuzzer-no-link,address,undefined
	cmake --build $(BUILD)-fuzz --target fuzzers
	.ci/fuzz $(BUILD)-fuzz $(FUZZ_SECONDS) $(JOBS)

lint: configure
	@packaging/install-packages test lint
	cmake -B $(BUILD)-lint -G Ninja -DCMAKE_UNITY_BUILD=OFF
	.ci/lint $(BUILD)-lint $(JOBS) $(SINCE)

format:
	git ls-files '*.h' '*.cc' | xargs clang-format -i

package: all
	@packaging/install-packages package
	packaging/make-packages $(BUILD) dist

bench: all
	@packaging/install-packages bench
	NEEDLEPOINT=$(abspath $(BUILD))/needlepoint /usr/bin/python3 bench/run.py $(ARGS)

clean:
	rm -rf $(BUILD) $(BUILD)-address-undefined $(BUILD)-thread $(BUILD)-fuzz $(BUILD)-lint dist

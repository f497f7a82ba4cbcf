include(GoogleTest)

# For tests/pinned and tests/alone. Builds whose tests run together must have the same.
set(NEEDLEPOINT_LOCKS ${CMAKE_BINARY_DIR}/locks CACHE PATH "The folder of the tests' locks")

# needlepoint_discover(NAME WALL_CLOCK): tells CTest of each test in NAME_test.
function(needlepoint_discover name wall_clock)
  set(discovery TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
  set(properties LABELS unit)
  if(wall_clock)
    # The cost is that of schedule.py for so many cores.
    set(properties LABELS timed_unit PROCESSORS 2 COST 10000)
    set(launcher ${CMAKE_SOURCE_DIR}/tests/pinned ${NEEDLEPOINT_LOCKS} 2
                 ${CMAKE_SOURCE_DIR}/tests/alone ${NEEDLEPOINT_LOCKS}/ports disk)
  endif()
  if(NEEDLEPOINT_SANITIZE)
    list(APPEND discovery TEST_SUFFIX @${NEEDLEPOINT_SANITIZE})  # One run can have several builds.
    list(APPEND launcher setarch -R)  # The sanitizers need a fixed address space.
  endif()
  # Despite its name, this is the one way to put a command before each discovered test.
  set_property(TARGET ${name}_test PROPERTY CROSSCOMPILING_EMULATOR ${launcher})
  gtest_discover_tests(${name}_test ${discovery} PROPERTIES ${properties} TIMEOUT 1800)
endfunction()

# needlepoint_module(NAME [WALL_CLOCK] [USES folder...] [LIBRARIES target...] [EXCLUDE file...])
#
# Builds the current folder as np_NAME, and its *_test.cc files as NAME_test. A folder sees only
# the headers of the folders that it USES, directly or not, so the layering cannot be bypassed.
# WALL_CLOCK marks tests with real timeouts or sockets, which get cores and ports of their own.
function(needlepoint_module name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "WALL_CLOCK" "" "USES;LIBRARIES;EXCLUDE")
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  list(REMOVE_ITEM sources "" ${arg_EXCLUDE})
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_(test|bench|fuzz)\\.cc$")

  set(headers ${CMAKE_BINARY_DIR}/include/${name})
  file(MAKE_DIRECTORY ${headers})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${headers}/${name} SYMBOLIC)

  set(scope INTERFACE)
  if(sources)
    set(scope PUBLIC)
    add_library(np_${name} STATIC EXCLUDE_FROM_ALL ${sources})
    needlepoint_batch(np_${name})
  else()
    add_library(np_${name} INTERFACE)
  endif()
  target_include_directories(np_${name} ${scope} ${headers})
  foreach(used ${arg_USES})
    if(NOT TARGET np_${used})
      message(FATAL_ERROR "${name} may not use ${used}, which comes after it")
    endif()
    target_link_libraries(np_${name} ${scope} np_${used})
  endforeach()
  target_link_libraries(np_${name} ${scope} ${arg_LIBRARIES})

  if(tests)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${tests})
    needlepoint_batch(${name}_test)
    target_link_libraries(${name}_test np_${name} np_source_path GTest::gmock GTest::gtest_main)
    add_dependencies(tests ${name}_test)
    needlepoint_discover(${name} ${arg_WALL_CLOCK})
  endif()

  file(GLOB benchmarks CONFIGURE_DEPENDS *_bench.cc)
  foreach(source ${benchmarks})
    get_filename_component(benchmark ${source} NAME_WE)
    add_executable(${benchmark} EXCLUDE_FROM_ALL ${source})
    target_link_libraries(${benchmark} np_${name})
    add_dependencies(benchmarks ${benchmark})
  endforeach()

  file(GLOB fuzzers CONFIGURE_DEPENDS *_fuzz.cc)
  foreach(source ${fuzzers})
    get_filename_component(fuzzer ${source} NAME_WE)
    add_executable(${fuzzer} EXCLUDE_FROM_ALL ${source})
    target_link_libraries(${fuzzer} np_${name} -fsanitize=fuzzer)
    add_dependencies(fuzzers ${fuzzer})
    if(NEEDLEPOINT_SANITIZE MATCHES fuzzer)
      add_test(NAME ${name}.${fuzzer} WORKING_DIRECTORY ${CMAKE_BINARY_DIR}
               COMMAND ${CMAKE_SOURCE_DIR}/tests/pinned ${NEEDLEPOINT_LOCKS} 1
                       ${CMAKE_SOURCE_DIR}/.ci/fuzz ${fuzzer})
      set_tests_properties(${name}.${fuzzer} PROPERTIES LABELS fuzz COST 30)
    endif()
  endforeach()
endfunction()

add_custom_target(tests)
add_custom_target(benchmarks)
add_custom_target(fuzzers)

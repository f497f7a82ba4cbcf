# Most of a source's compile time goes to its headers, so sources are compiled in batches. The
# names that are local to a file must therefore differ from those of the other files in its folder,
# and from those in the headers that they include.
set(CMAKE_UNITY_BUILD ON CACHE BOOL "Compile the sources of a folder in batches")
set(NEEDLEPOINT_BATCH 16 CACHE STRING "The most sources in a batch")
# GCC takes every batched source for a header, which may not use an unnamed namespace's types.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
# GCC collects no garbage until it holds this many kilobytes, which saves 8% of its time.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=900000>)

# No object file names its checkout, so all checkouts share the cache's entries.
add_compile_options(-ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
find_program(CCACHE ccache)
if(CCACHE AND NOT DEFINED CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

find_program(LLD ld.lld)
if(LLD)
  add_link_options(-fuse-ld=lld)
endif()
# Line tables are most of a program's size, and a build links some forty programs.
add_link_options(LINKER:--compress-debug-sections=zlib)

# Splits the sources of a target into batches of even size. A source with options of its own is
# compiled alone, and so is one that Highway includes once for each instruction set.
function(needlepoint_batch target)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    file(STRINGS ${source} highway REGEX "^#include <hwy/foreach_target.h>")
    if(highway)
      set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    endif()
  endforeach()
  list(LENGTH sources count)
  math(EXPR batches "(${count} + ${NEEDLEPOINT_BATCH} - 1) / ${NEEDLEPOINT_BATCH}")
  math(EXPR size "(${count} + ${batches} - 1) / ${batches}")
  set_target_properties(${target} PROPERTIES UNITY_BUILD_BATCH_SIZE ${size})
endfunction()

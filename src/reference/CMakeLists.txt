needlepoint_module(reference USES query LIBRARIES hwy)

# These hold the short loops over every packet, which -O2 does not specialise.
if(CMAKE_BUILD_TYPE STREQUAL Release AND NOT NEEDLEPOINT_SANITIZE)
  set_source_files_properties(expression.cc group_codec.cc group_table.cc header_filter.cc
                              key_cells.cc packet_scan.cc rounds.cc key_filter.cc
                              PROPERTIES COMPILE_OPTIONS -O3)
endif()

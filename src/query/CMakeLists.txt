needlepoint_module(query USES packet)

# The stock templates are part of the program, so that any query can use them.
file(GLOB stock_files CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/queries/*.npq)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${stock_files})
set(STOCK_FILES "")
foreach(path ${stock_files})
  file(READ ${path} text)
  get_filename_component(name ${path} NAME)
  string(APPEND STOCK_FILES "{\"<stock>/${name}\", R\"npq(${text})npq\"},\n")
endforeach()
configure_file(stock.cc.in stock.cc @ONLY)
target_sources(np_query PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/stock.cc)

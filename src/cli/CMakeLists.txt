needlepoint_module(cli USES replay scoring EXCLUDE main.cc)

add_library(np_main OBJECT main.cc)
target_link_libraries(np_main np_cli)
target_compile_definitions(np_main PRIVATE NEEDLEPOINT_VERSION="${PROJECT_VERSION}")
add_executable(needlepoint)
target_link_libraries(needlepoint np_main)

# The demo needs no file from the checkout.
set(demo_scenario ${CMAKE_SOURCE_DIR}/scenarios/demo.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${demo_scenario})
file(READ ${demo_scenario} DEMO_SCENARIO)
configure_file(demo_scenario.h.in demo_scenario.h @ONLY)
target_include_directories(np_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

# What the fault test upgrades to.
add_executable(needlepoint_next ${CMAKE_SOURCE_DIR}/tests/next_release.cc)
target_link_libraries(needlepoint_next np_main)

needlepoint_module(cli USES replay scoring EXCLUDE main.cc)

add_executable(needlepoint main.cc)
target_link_libraries(needlepoint np_cli)
target_compile_definitions(needlepoint PRIVATE NEEDLEPOINT_VERSION="${PROJECT_VERSION}")

# The demo needs no file from the checkout.
set(demo_scenario ${CMAKE_SOURCE_DIR}/scenarios/demo.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${demo_scenario})
file(READ ${demo_scenario} DEMO_SCENARIO)
configure_file(demo_scenario.h.in demo_scenario.h @ONLY)
target_include_directories(np_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

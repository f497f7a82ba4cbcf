needlepoint_module(cli USES api launch reference EXCLUDE main.cc)

add_executable(needlepoint main.cc)
target_link_libraries(needlepoint np_cli)
target_compile_definitions(needlepoint PRIVATE NEEDLEPOINT_VERSION="${PROJECT_VERSION}")

needlepoint_module(rig USES sim replay EXCLUDE rig_main.cc)

add_executable(rig EXCLUDE_FROM_ALL rig_main.cc)
target_link_libraries(rig np_rig)
add_dependencies(tests rig)

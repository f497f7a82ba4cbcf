needlepoint_module(program USES query config)
target_link_libraries(program_test np_emulator)

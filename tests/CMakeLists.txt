add_subdirectory(property)

# Each *_test.py drives the built program from outside. It starts a cluster, so it counts as
# several of ctest's jobs.
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -m unittest -v ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS end_to_end PROCESSORS 8 TIMEOUT 1800
                       ENVIRONMENT NEEDLEPOINT=${CMAKE_BINARY_DIR}/needlepoint)
endforeach()

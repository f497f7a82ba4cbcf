add_subdirectory(property)

# Each *_test.py drives the built program from outside. A cluster has deadlines on the wall
# clock, so nothing else runs meanwhile.
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -m unittest -v ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS end_to_end RUN_SERIAL ON TIMEOUT 1800
                       ENVIRONMENT NEEDLEPOINT=${CMAKE_BINARY_DIR}/needlepoint)
endforeach()

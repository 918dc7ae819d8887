add_module(api PUBLIC roundtrip::cluster nlohmann_json::nlohmann_json PRIVATE prometheus-cpp::core Arrow::arrow_shared)
set_property(SOURCE bulk/export_run.cc PROPERTY COMPILE_DEFINITIONS ROUNDTRIP_VERSION="${PROJECT_VERSION}")

# Embeds the status page, with its style sheet and its scripts, as a raw string literal.
function(read_page_files variable)
  foreach(name IN LISTS ARGN)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
    file(READ page/${name} contents)
    string(APPEND ${variable} "${contents}")
  endforeach()
  return(PROPAGATE ${variable})
endfunction()
read_page_files(status_page page.html)
read_page_files(page_style page.css)
read_page_files(page_script common.js status.js spreadsheet.js cycles.js questions.js main.js)
string(REPLACE PAGE_STYLE "${page_style}" status_page "${status_page}")
string(REPLACE PAGE_SCRIPT "\"use strict\";\n${page_script}" status_page "${status_page}")
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/api/server/status_page.inc
     CONTENT "R\"html(@status_page@)html\"" @ONLY)

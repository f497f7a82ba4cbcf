// fmt, with the formatter that spdlog calls compiled once. Otherwise each batch of sources that
// logs compiles its own, which takes four seconds. Later versions of fmt do this themselves.
#pragma once

#include <fmt/core.h>

#if FMT_VERSION == 90100
extern template void fmt::detail::vformat_to<char>(buffer<char>&, string_view, format_args,
                                                   locale_ref);
#endif

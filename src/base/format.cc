#include "base/format.h"

#include <fmt/format.h>

#if FMT_VERSION == 90100
template void fmt::detail::vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
#endif

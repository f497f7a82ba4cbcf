// The likely fix for a misspelt name.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace needlepoint {

// "did you mean `x`?" for the closest of `known`, or "" if none is close.
std::string DidYouMean(std::string_view word, const std::vector<std::string>& known);

// "unknown `what` `word`", then DidYouMean or else all of `known`.
std::string DescribeUnknown(std::string_view what, std::string_view word,
                            const std::vector<std::string>& known);

}  // namespace needlepoint

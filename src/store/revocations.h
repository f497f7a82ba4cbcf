// Which keys of switches are revoked.
//
//   revoked/<switch>  the fingerprint of its only key that is still good (JSON); empty if none is
//
// A record names the good key, and not the bad ones, so it needs no list of all the keys that were
// ever issued, and no clock.
#pragma once

#include <functional>
#include <string>

#include "runtime/environment.h"
#include "runtime/switch_rights.h"
#include "store/store.h"

namespace needlepoint::store {

Operation RevokeAllBut(const std::string& switch_name, const std::string& fingerprint);

// Gives the revocations about once in `period`, for as long as the environment runs and the store
// answers.
void FollowRevocations(Store& store, runtime::Environment& environment, Nanos period,
                       const std::function<void(runtime::Revocations)>& on_read);

}  // namespace needlepoint::store

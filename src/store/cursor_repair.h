// Makes a damaged cursor again from its query's results, as no node can audit until then.
#pragma once

#include "store/store.h"

namespace needlepoint::store {

// `read` began with CursorReads. Mends one cursor at most, in the background.
void MendCursor(Store& store, const TxnResult& read);

}  // namespace needlepoint::store

// A writer moves the column by which it partitions a table from the files to KEY=VALUE directories. If that
// was an endpoint, another column of the file could be taken for it. Pure.
#pragma once

#include "input/schema/column_agreement.h"

namespace roundtrip {

// Throws kInvalidInput if neither an option nor its own name selects an endpoint of `choice`, and a directory
// could hold that endpoint. That is a key with the endpoint's usual name. Beside a column with an unknown
// name, it is any key but a time or a unit of the writer's work.
void check_no_partition_endpoint(const InputSpec& spec, const ColumnChoice& choice);

}  // namespace roundtrip

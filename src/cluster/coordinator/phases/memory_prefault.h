// Tells the work nodes how much memory the next phases will touch. See base/page_prefaulter.h.
#pragma once

#include "cluster/coordinator/context.h"

namespace roundtrip {

void prefault_for_ingest(CoordinatorContext& context, const InputSnapshot& input);
// For the partition phase and for loading.
void prefault_for_graph(CoordinatorContext& context, const IngestSummary& graph);

}  // namespace roundtrip

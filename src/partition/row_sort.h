#pragma once

#include <span>

#include "graph/vertex.h"

namespace roundtrip {

// Copies the distinct `neighbors`, which are padded like an Array, to `output` in descending order.
void sort_row(std::span<const Vertex> neighbors, Vertex* output);

}  // namespace roundtrip

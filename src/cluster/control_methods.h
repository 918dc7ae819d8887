#pragma once

#include "cluster/control.pb.h"
#include "net/rpc.h"

namespace roundtrip {

// To a seed, with the caller's highest term, in which `node` is the caller's address. It answers with its
// term if it is the coordinator, and otherwise fails with the reason.
inline constexpr RpcMethod<CoordinatorTerm, CoordinatorTerm> kLocateMethod{
    {400, "cluster.locate", TrafficClass::kControl, Delivery::kRepeatable}};
inline constexpr RpcMethod<Heartbeat, HeartbeatReply> kHeartbeatMethod{
    {401, "cluster.heartbeat", TrafficClass::kControl, Delivery::kRepeatable}};
inline constexpr RpcMethod<ClientRequest, ClientReply> kClientRequestMethod{
    {402, "cluster.request", TrafficClass::kControl, Delivery::kRepeatable}};
inline constexpr RpcMethod<NodeCommand, CommandReply> kCommandMethod{
    {403, "cluster.command", TrafficClass::kControl, Delivery::kRepeatable}};
// Between nodes, on the connection that bulk data takes.
inline constexpr RpcMethod<StringList, EmptyMessage> kProbeMethod{
    {404, "cluster.probe", TrafficClass::kBulk, Delivery::kRepeatable}};
// The header is a PartitionQueryHeader; the bodies are the query and its answer.
inline constexpr Method kPartitionQueryMethod{405, "cluster.partition_query", TrafficClass::kBulk,
                                              Delivery::kRepeatable};

// The most bytes of a blob that one command writes or reads.
inline constexpr size_t kBlobPartBytes = size_t{2} << 20;

// A call that goes to many peers at once may first need a connection to each, so its timeout grows by this.
inline constexpr double kTimeoutSecondsPerPeer = 0.015;

// A node resolves a job name from its cache for this long after it sent the request that confirmed the name.
// It outlasts an election.
inline constexpr double kJobNameLeaseSeconds = 4;

}  // namespace roundtrip

// Executes the coordinator's commands on a node, after checking their cluster, epoch and incarnation.
#pragma once

#include "base/blocking_pool.h"
#include "cluster/node/blob_uploads.h"
#include "cluster/node/execution/common_part_cache.h"
#include "cluster/node/node_services.h"
#include "input/listing/listing_service.h"

namespace roundtrip {

class CommandHandler {
 public:
  // Registers its handlers. The transport must be stopped before the handler is destroyed.
  explicit CommandHandler(NodeServices& services);

  // Answers every running command with `error` at once. Their threads may be blocked on the disk for ever.
  void fail_running_commands(const Error& error) { commands_.fail_running_commands(error); }

 private:
  void handle_command(NodeCommand command, const Responder& responder);
  // Returns false, having done nothing, for a command that blocks.
  bool try_execute_inline(const NodeCommand& command);
  void execute_blocking(const NodeCommand& command, CommandReply& reply);
  void probe_peers(const StringList& peers, CommandReply& reply);
  void copy_blob(const BlobRef& blob);
  void read_blob_part(const NodeCommand& command, CommandReply& reply);
  void delete_blobs(const DeleteBlobsCommand& command);

  NodeServices& services_;
  CommandTable commands_;
  CommonPartCache common_parts_;
  BlobUploads uploads_{services_.blobs};
  ListingService listings_{services_.info.data_directory()};
  BlockingPool pool_;
};

}  // namespace roundtrip

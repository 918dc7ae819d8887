// The position in a paged listing of S3 objects.
//
// A server may flag a page as the last although keys follow, as SeaweedFS 4.18 does after delete markers. So
// a listing ends only if a request for the keys after its last one finds none.
#pragma once

#include <aws/s3/S3Client.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include <string>

namespace roundtrip {

class S3ListingCursor {
 public:
  explicit S3ListingCursor(Aws::S3::Model::ListObjectsV2Request& request) : request_(request) {}

  // Whether the server refuses `start-after`, as a directory bucket does. The listing has then ended.
  bool is_end_check_refused(const Aws::S3::Model::ListObjectsV2Outcome& outcome) const;
  // False for a key or common prefix that does not follow `start-after`, or is below that common prefix.
  bool is_new_key(const std::string& key) const;
  // Sets the request to the page after `page`. Returns false at the end of the listing.
  bool advance_request(const Aws::S3::Model::ListObjectsV2Result& page);

 private:
  Aws::S3::Model::ListObjectsV2Request& request_;
  const Aws::S3::Model::ListObjectsV2Request first_request_ = request_;
  std::string last_key_;
};

}  // namespace roundtrip

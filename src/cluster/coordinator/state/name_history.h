// What a job's record says about the earlier jobs of its name. It distinguishes a name that was reused after
// a deletion from one that only appeared to be free, because the metadata had lost its job.
#pragma once

#include <map>
#include <string>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// Also true of a job that has since been deleted or renamed to NAME-JOB_ID.
bool was_submitted_as(const Job& job, const std::string& name);

// For a job that is submitted now under the free `name`. `jobs` is by ID, and includes the deleted ones.
NameHistory make_name_history(const std::map<std::string, Job>& jobs, const std::string& name);

// Whether `earlier` had given up its name when `later` was submitted under it. True if that is unknown.
bool is_superseded(const JobRecord& earlier, const JobRecord& later);

}  // namespace roundtrip

# Whose key it is, and for how long

Three bugs had one subject: a key was remembered for the wrong sender, after its batch was lost, or not for long enough. The options were weighed by reading, and none was timed.

**Two users.** Hashing the user into the key would send a resend across the upgrade to another partition, where it would count twice. Hashing the user into the body
would give the second user 409 for a key that they never used. So the user is a field of its own, and an old key matches any user.

**Lost batches.** Listing the lost keys could overflow a head, and freeing all of a chunk's keys would count its salvaged batches twice. A resumption lists runs of places
instead. A batch is lost only if both the salvage's notes and the log lack it.

**Over 500,000 keys.** Refusing further batches would cap a partition at 139 a second. Searching the stored decisions for every unknown key would read an hour's pages
for each batch. So an evicted key leaves a fingerprint that names its decision, and a takeover reads the pages a few at a time.

**A wrong guess.** A takeover at first stored its head each second, to keep its standby away. But a standby compares positions, and doubles its own patience, so that went again.

# OAuth for Kafka without libcurl, and the group that needs no rights

**OAuth** was refused at start, since librdkafka fetches tokens with libcurl and ours has none.

The first choice was the crate's `curl-static` feature, which would be no code at all. It was dropped on reading its build script: the default build passes libcurl's headers but not its library to `configure`, so
it depends on the system having one, and this machine has none. Only the CMake build passes both, and that is one more tool for everyone who builds.

So a context fetches tokens with the HTTP client that we have. The wrapper calls it for producers and consumers, but never polls an admin client for that event. An admin client is therefore given the token before each
use, and so is a sink's producer, by one unsafe call. The wrapper cannot pass SASL extensions, so properties that have them are refused rather than ignored.

**ACLs.** librdkafka looks up the coordinator of its group even when partitions are assigned by hand, and reports the refusal as an error of the consumer. The reader restarted at each, and read 0 of 1,000 records in 25 s.
Checking the right at creation would demand one that is never used, so the error is ignored. The test's broker grants only what the documents list, and its tokens last 6 s.

"""Real Kafka, S3, HDFS and Ray."""

//! The DataFusion settings that planning and execution share.

use std::sync::{Arc, LazyLock};

use datafusion::common::config::ConfigOptions;

/// DataFusion's settings. None may depend on the machine, since every node must derive the same plan.
pub(crate) static CONFIG: LazyLock<Arc<ConfigOptions>> = LazyLock::new(|| {
    let mut config = ConfigOptions::new();
    config.sql_parser.collect_spans = true;
    config.sql_parser.default_null_ordering = "nulls_last".to_owned();
    // `language::ordering` removes only the sorts that cannot be seen.
    config.sql_parser.enable_subquery_sort_elimination = false;
    config.sql_parser.map_string_types_to_utf8view = false;
    config.sql_parser.parse_float_as_decimal = true;
    config.execution.enable_recursive_ctes = false;
    config.execution.planning_concurrency = 1;
    config.execution.target_partitions = 1;
    Arc::new(config)
});

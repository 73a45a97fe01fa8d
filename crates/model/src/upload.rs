//! A small file that a user sends to be saved as a table.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{CsvOptions, TextOptions};

/// The largest file that may be uploaded as a table.
pub const UPLOAD_BYTES_MAX: usize = 32 << 20;

/// Why a larger one is refused.
pub const UPLOAD_TOO_LARGE: &str =
    "an upload may have 32 MiB: make it Parquet, or have an administrator add the file with `firstlight table add`";

/// The reply to `GET /v1/names/NAME`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NameHolder {
    /// The id of the view or table that has the name. It is null if the name is free, or is a stream's.
    pub id: Option<String>,
}

/// The body of `PUT /v1/tables/NAME/file`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    /// The file's name, whose ending says what it is: `.csv`, `.tsv`, `.jsonl` or `.parquet`, for instance.
    pub file_name: String,
    /// The file, in base64.
    pub content: String,
    /// For text, `col TYPE, ...`. Without it, the columns are inferred.
    #[serde(default)]
    pub schema: Option<String>,
    /// For CSV, what cannot be told from the file.
    #[serde(default)]
    pub csv: CsvOptions,
    /// For CSV and JSON, how values and lines are written.
    #[serde(default)]
    pub text: TextOptions,
}

//! A node's settings file, and the reference to it.
//!
//! Invariant: the file, the options and the reference cannot disagree. A setting *is* an option of `firstlight node`:
//! the file is turned into options before they are parsed, and the reference is written from their help.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::{Arg, ArgAction, Args};
use firstlight_node::Settings;
use toml::{Table, Value};

const OPTION: &str = "--config";

const INTRODUCTION: &str = r#"# A node's settings

`firstlight settings` writes this page from the code. Do not edit it: run `firstlight settings > docs/settings.md`.

Each setting is an option of `firstlight node`, and a key in the TOML file that `--config` names. An option overrides
the file, or adds to it if it is a list. The file holds no [secrets](security.md#the-secrets-folder).

```toml
name = "rack4-07"
dir = "/var/lib/firstlight"
secrets = "/etc/firstlight/secrets"
listen = "10.0.4.7:7401"
exchange-listen = "10.0.4.7:7402"
etcd = ["https://etcd1:2379", "https://etcd2:2379", "https://etcd3:2379"]
store = "/mnt/shared/firstlight"
memory = "96GiB"
```

| Setting | Takes | Default | Meaning |
| --- | --- | --- | --- |"#;

/// `--config`, so that it is accepted and shown in the help.
pub fn file_option() -> Arg {
    let help = "A TOML file with any of the other options. `firstlight settings` lists them";
    Arg::new("config").long(&OPTION[2..]).value_name("FILE").help(help)
}

/// Expands `--config FILE` into options, placed ahead of the explicit ones so that those take precedence.
pub fn expand_config_file(mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    if arguments.get(1).is_some_and(|command| command == "node" || command == "check-node")
        && let Some(path) = file_in(&arguments)
    {
        let options = options_in(&path).with_context(|| format!("cannot use the settings in {}", path.display()))?;
        arguments.splice(2..2, options.into_iter().map(OsString::from));
    }
    Ok(arguments)
}

/// `docs/settings.md`, line by line.
pub fn reference() -> Vec<String> {
    let row = |setting: &Arg| {
        let help = setting.get_long_help().or(setting.get_help()).map(ToString::to_string).unwrap_or_default();
        let help = help.split_whitespace().collect::<Vec<_>>().join(" ").replace('|', "\\|");
        let (meaning, described) = help.split_once(" [default: ").unwrap_or((&help, ""));
        let default = match setting.get_default_values() {
            _ if setting.is_required_set() => "required".to_owned(),
            [] => described.trim_end_matches(']').to_owned(),
            [value, ..] => format!("`{}`", value.display()),
        };
        let value = setting.get_value_names().and_then(<[_]>::first).map_or("", |name| name.as_str());
        let takes = match setting.get_action() {
            ArgAction::SetTrue => "true or false".to_owned(),
            ArgAction::Append => format!("a list of {value}"),
            _ => value.to_owned(),
        };
        Some(format!("| `{}` | {takes} | {default} | {}. |", setting.get_long()?, meaning.trim_end_matches('.')))
    };
    [INTRODUCTION.to_owned()].into_iter().chain(node_options().get_arguments().filter_map(row)).collect()
}

fn node_options() -> clap::Command {
    Settings::augment_args(clap::Command::new("node"))
}

/// The path given by the last `--config FILE` or `--config=FILE`.
fn file_in(arguments: &[OsString]) -> Option<PathBuf> {
    let path = arguments.iter().enumerate().rev().find_map(|(at, argument)| {
        match argument.to_str()?.strip_prefix(OPTION)? {
            "" => arguments.get(at + 1).cloned(),
            rest => rest.strip_prefix('=').map(OsString::from),
        }
    });
    path.map(PathBuf::from)
}

/// Converts a TOML settings file into command-line options.
fn options_in(path: &Path) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(path)?;
    // Report only the line number: the parser's own message quotes the line, which might contain a secret.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let line = 1 + text[..error.span().map_or(0, |span| span.start)].matches('\n').count();
        anyhow!("line {line}: {}", error.message())
    })?;
    let (node_options, mut options) = (node_options(), Vec::new());
    for (key, value) in table {
        let name = key.replace('_', "-");
        let setting = node_options.get_arguments().find(|setting| setting.get_long() == Some(&name));
        let setting =
            setting.with_context(|| format!("there is no setting {key}; `firstlight settings` lists them"))?;
        let values = match (setting.get_action(), value) {
            (ArgAction::Append, Value::Array(values)) => values,
            (_, value) => vec![value],
        };
        for value in values {
            match (setting.get_action(), value) {
                (ArgAction::SetTrue, Value::Boolean(is_set)) => options.extend(is_set.then(|| format!("--{name}"))),
                (ArgAction::SetTrue, _) => bail!("{key} takes true or false"),
                (_, Value::String(text)) => options.push(format!("--{name}={text}")),
                (_, number @ (Value::Integer(_) | Value::Float(_))) => options.push(format!("--{name}={number}")),
                (_, other) => bail!("{key} takes no {}; `firstlight settings` says what it takes", other.type_str()),
            }
        }
    }
    Ok(options)
}

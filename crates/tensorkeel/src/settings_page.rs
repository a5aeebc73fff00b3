//! Makes the tables of `docs/configuration.md` from the node's own help.

use std::fmt::Write;
use std::{env, fs};

use clap::CommandFactory;

use crate::Cli;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/configuration.md");
const MARK: &str =
    "<!-- What follows is made from the code: UPDATE_DOCS=1 cargo test -p tensorkeel settings_page -->\n";

#[test]
fn the_page_of_settings_is_up_to_date() {
    let page = fs::read_to_string(PAGE).unwrap();
    let (preface, _) = page.split_once(MARK).expect("the page has its mark");
    let wanted = format!("{preface}{MARK}{}", tables());
    match env::var_os("UPDATE_DOCS") {
        Some(_) => fs::write(PAGE, wanted).unwrap(),
        None => assert!(page == wanted, "docs/configuration.md is out of date: {MARK}"),
    }
}

fn tables() -> String {
    let (cli, mut text, mut heading) = (Cli::command(), String::new(), None);
    for setting in cli.find_subcommand("node").unwrap().get_arguments() {
        if heading != setting.get_help_heading() {
            heading = setting.get_help_heading();
            write!(text, "\n## {}\n\n| setting | default | |\n|---|---|---|\n", heading.unwrap()).unwrap();
        }
        let help = setting.get_help().unwrap().to_string();
        let is_switch = setting.get_value_names().is_some_and(|names| names[0] == "BOOL");
        let unstated = if is_switch { "false" } else { "none" };
        let (meaning, default) = help.split_once(" [default: ").unwrap_or((&help, unstated));
        writeln!(text, "| `{}` | {} | {meaning} |", setting.get_id(), default.trim_end_matches(']')).unwrap();
    }
    text
}

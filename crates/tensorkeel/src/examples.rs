//! The examples at the end of each command's help. A test parses every one of them.

const GENERAL: &[&str] =
    &["up --hosts 8", "status", "publish org/smol 2 ./smol-135M --alias latest", "help node"];

/// Each begins with the command that it is shown for. What follows ` > ` is the shell's.
const EXAMPLES: &[&str] = &[
    "up --hosts 8 --memory 1GiB --http 127.0.0.1:7421",
    "node --config /etc/tensorkeel/node.toml",
    "node --memory 300GB --etcd-endpoints etcd-0:2379,etcd-1:2379,etcd-2:2379 --certs certs/node",
    "size ./llama-70b --hosts 16 --sessions 800 --context 40k,120k --pause 5s,40s,10min --turn-tokens 900",
    "size --token-bytes 32KiB --hosts 8 --turns-per-second 30 --context 200k --pause 9s --turn-tokens 2k --cores 8",
    "status --json",
    "explain session agent-7 --namespace smol@2/bf16/tp0",
    "explain request chatcmpl-8d1f",
    "explain misses",
    "explain model org/smol@latest",
    "bench turns.jsonl --verify all",
    "check --seconds 60 --seed 7",
    "publish org/smol 2 ./smol-135M --alias latest",
    "publish org/smol@3 s3://checkpoints/smol/step-9000",
    "models alias org/smol latest 1",
    "rollout org/smol latest --to gpu-1,gpu-2",
    "rollout org/smol@1 --withdraw",
    "sessions --home gpu-17",
    "sessions pin system-prompt",
    "move agent-7 --to gpu-3",
    "namespaces quota smol@2/bf16/tp0 100GB",
    "sessions free agent-7 --tenant acme",
    "tenants erase acme",
    "drain gpu-17",
    "drain gpu-17 --evict",
    "drain gpu-17 --undo",
    "drain gpu-17 gpu-18 --rack r12",
    "restart --with ./restart-node",
    "restart --rack r12 --with ./restart-node",
    "policy log",
    "policy off sessions",
    "picker --endpoints /etc/tensorkeel/endpoints",
    "kubernetes machines --etcd-endpoints etcd-0:2379",
    "kubernetes endpoints vllm --namespace serving --file endpoints",
    "forget gpu-17 --etcd-endpoints etcd-0:2379",
    "certs certs --etcd etcd-0,etcd-1,etcd-2",
    "certs certs --revoke certs/nodes/gpu-17/tls.crt",
    "metadata backup catalog.backup --etcd-endpoints etcd-0:2379",
    "metadata restore catalog.backup --etcd-endpoints etcd-0:2379",
    "metadata rejoin etcd-1 --peer-url https://etcd-1:2380 --data-dir /var/lib/etcd --etcd-endpoints etcd-0:2379",
    "doctor --config /etc/tensorkeel/node.toml",
    "bandwidth --listen 0.0.0.0:7422",
    "bandwidth gpu-17:7422",
    "completions bash > ~/.local/share/bash-completion/completions/tensorkeel",
    "completions fish > ~/.config/fish/completions/tensorkeel.fish",
];

pub(crate) fn added_to(cli: clap::Command) -> clap::Command {
    cli.after_help(section(GENERAL.iter().copied())).mut_subcommands(|command| {
        let name = command.get_name().to_owned();
        let mut own =
            EXAMPLES.iter().copied().filter(|line| line.split(' ').next() == Some(&name)).peekable();
        if own.peek().is_some() { command.after_help(section(own)) } else { command }
    })
}

fn section<'a>(examples: impl Iterator<Item = &'a str>) -> String {
    examples.fold("Examples:".into(), |text, example| format!("{text}\n  tensorkeel {example}"))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use clap::error::ErrorKind;

    use super::*;
    use crate::Cli;

    const DOCUMENTS: [&str; 12] = [
        include_str!("../../../docs/checks.md"),
        include_str!("../../../docs/configuration.md"),
        include_str!("../../../docs/first-cluster.md"),
        include_str!("../../../docs/monitoring.md"),
        include_str!("../../../docs/operations.md"),
        include_str!("../../../docs/rdma.md"),
        include_str!("../../../docs/routers.md"),
        include_str!("../../../docs/runbook.md"),
        include_str!("../../../docs/security.md"),
        include_str!("../../../docs/sizing.md"),
        include_str!("../../../docs/tracing.md"),
        include_str!("../../../docs/weights.md"),
    ];

    #[test]
    fn every_command_in_the_help_and_in_the_operators_documents_parses() {
        let documented = DOCUMENTS.iter().flat_map(|text| text.lines());
        let documented =
            documented.filter_map(|line| line.strip_prefix("    ")?.trim_start().strip_prefix("tensorkeel "));
        for line in GENERAL.iter().chain(EXAMPLES).copied().chain(documented) {
            let words = line.split_whitespace().take_while(|word| ![">", "#"].contains(word));
            if let Err(error) = Cli::try_parse_from(["tensorkeel"].into_iter().chain(words)) {
                assert_eq!(error.kind(), ErrorKind::DisplayHelp, "{line}: {error}");
            }
        }
    }
}

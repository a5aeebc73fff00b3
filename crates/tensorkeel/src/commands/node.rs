//! `tensorkeel node`: one production node, in the foreground.

pub(crate) use tensorkeel_node::Settings as Args;

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    Ok(tensorkeel_node::run(args.resolve()?)?)
}

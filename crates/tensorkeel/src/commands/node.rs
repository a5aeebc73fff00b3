//! `tensorkeel node`: one production node, in the foreground.

pub(crate) use tensorkeel_node::Settings as Args;

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let config = args.resolve()?;
    crate::code::use_huge_pages();
    Ok(tensorkeel_node::run(config)?)
}

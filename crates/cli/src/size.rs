//! `hawser size`.

use std::time::Duration;

use anyhow::Result;
use clap::value_parser;
use hawser_relay::sizing::{Demand, EdgeSizes, Sizes};
use indicatif::DecimalBytes;

/// Work out the disk, memory and network that each relay needs
///
/// The defaults are Harborline's load. The relays are taken to have the default settings.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many nodes each region has
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "14,13,13")]
    #[arg(value_parser = value_parser!(u8).range(1..))]
    nodes: Vec<u8>,
    /// How many edges each region has, if edges take the devices
    #[arg(long, value_name = "COUNTS", value_delimiter = ',')]
    edges: Vec<u16>,
    /// Enrolled devices
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000, value_parser = value_parser!(u32).range(1..))]
    devices: u32,
    /// Loads of the web app that the mean device makes in a day. Each costs changes of keys.
    #[arg(long, value_name = "COUNT", default_value_t = 5)]
    page_loads: u16,
    /// Devices that are connected at the peak
    #[arg(long, value_name = "COUNT", default_value_t = 800_000)]
    connections: u32,
    /// Messages a second at the peak
    #[arg(long, value_name = "RATE", default_value_t = 150_000)]
    peak_sends: u32,
    /// Messages a second over a whole day [default: a third of the peak]
    #[arg(long, value_name = "RATE")]
    mean_sends: Option<u32>,
    /// The mean size of a message, before encryption
    #[arg(long, value_name = "BYTES", default_value_t = 124)]
    message_bytes: u16,
    /// Devices that receive the mean message, online or not
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    recipients: u16,
    /// How long history is kept
    #[arg(long, value_name = "DAYS", default_value_t = 30)]
    retention_days: u16,
    /// The setting `files.total_gib`
    #[arg(long, value_name = "GIB", default_value_t = 100)]
    files_gib: u32,
}

pub(crate) fn run(args: Args, json: bool) -> Result<()> {
    let demand = Demand {
        regions: args.nodes.into_iter().map(usize::from).collect(),
        edges: args.edges.into_iter().map(usize::from).collect(),
        devices: args.devices.into(),
        page_loads: args.page_loads.into(),
        connections: args.connections.into(),
        peak_sends: args.peak_sends.into(),
        mean_sends: args.mean_sends.map_or(f64::from(args.peak_sends) / 3.0, f64::from),
        message_bytes: args.message_bytes.into(),
        recipients: args.recipients.into(),
        retention: Duration::from_hours(24 * u64::from(args.retention_days)),
        file_bytes: f64::from(args.files_gib) * f64::from(1 << 30),
    };
    match json {
        true => println!("{}", serde_json::to_string(&demand.sizes())?),
        false => println!("{}", describe(&demand.sizes())),
    }
    Ok(())
}

fn describe(sizes: &Sizes) -> String {
    let Sizes { record, lost_nodes, cores, .. } = sizes;
    let [history, share, disk, memory, month, keeper, keeper_hour] = [
        sizes.history,
        sizes.share,
        sizes.disk,
        sizes.memory,
        sizes.wide_area_month,
        sizes.keeper,
        sizes.keeper_hour,
    ]
    .map(|bytes| DecimalBytes(bytes as u64));
    let [whole, reduced, wide_area] = [sizes.egress[0], sizes.egress[1], sizes.wide_area].map(rate);
    let [scrub, rebuild, recode] = [sizes.scrub_s, sizes.rebuild_s, sizes.recode_s].map(time);
    format!(
        "History    {history} with files, at {record} bytes a message. Each node holds {share}.\n\
         Disk       {disk}, to lose any minority for good and still outlast a minority of the rest.\n\
         Memory     {memory}, with every cache and backlog full.\n\
         Processor  {cores:.1} cores busy at the peak after losing {lost_nodes} of the nodes.\n\
         Network    {whole} out of a leader at the peak, and {reduced} after that loss.\n\
         Wide area  {wide_area} between regions at the peak, and {month} a month.\n\
         Keeper     {keeper} of that disk, for each region to keep 16 hours. An hour of the peak takes {keeper_hour}.\n\
         Scrub      {scrub} to read a disk back once.\n\
         Rebuild    {rebuild} to fill an emptied disk.\n\
         Recode     {recode} to code all history afresh."
    ) + &sizes.edge.as_ref().map_or(String::new(), describe_edge)
}

fn describe_edge(edge: &EdgeSizes) -> String {
    let EdgeSizes { connections, cores, .. } = edge;
    let (memory, [ingress, egress]) =
        (DecimalBytes(edge.memory as u64), [edge.ingress, edge.egress].map(rate));
    format!(
        "\nEdge       {connections:.0} devices, {memory}, {cores:.1} cores, {ingress} in and {egress} out, \
         without the region that has most."
    )
}

fn rate(bytes_per_s: f64) -> String {
    match bytes_per_s * 8.0 {
        bits @ 1e9.. => format!("{:.1} Gbit/s", bits / 1e9),
        bits => format!("{:.1} Mbit/s", bits / 1e6),
    }
}

fn time(seconds: f64) -> String {
    match seconds / 3600.0 {
        hours @ 48.0.. => format!("{:.1} days", hours / 24.0),
        hours => format!("{hours:.1} hours"),
    }
}

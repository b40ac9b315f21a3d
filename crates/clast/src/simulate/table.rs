//! The text form of a simulation's report.

use std::io::{self, Write};

use clast_planner::simulation::{LossClass, SimulationReport, StrategyReport};

use crate::output::Report;

impl Report for SimulationReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let (config, first) = (&self.config, &self.strategies[0]);
        writeln!(
            output,
            "{} node losses in {} failures on {} nodes. Each of {} volumes had at least {} slots \
             repaired, up to {} at once. The layout is {}.\n",
            first.node_loss_count,
            first.event_count,
            config.node_count,
            config.volume_count,
            config.repair_count,
            first.max_lost_slot_count,
            config.layout
        )?;
        write_durability(output, &self.strategies)?;
        writeln!(
            output,
            "\nData is lost below rank {}. A certified matrix provably survives any {} losses.\n\
             The search for a fatal loss is randomized, so a smaller one may exist.\n\
             Disk reads and traffic are in bytes per byte restored.",
            config.profile.symbol_count(),
            config.profile.tolerance()
        )?;
        for &class in first.traffic.keys() {
            write_traffic(output, &self.strategies, class)?;
        }
        Ok(())
    }
}

fn write_durability(output: &mut dyn Write, reports: &[StrategyReport]) -> io::Result<()> {
    writeln!(
        output,
        "STRATEGY\tLOWEST RANK\tSMALLEST FATAL LOSS FOUND\tNEW MATRICES CERTIFIED\tDRAWS REJECTED"
    )?;
    for report in reports {
        let Some((rank, loss_size)) = report.min_rank.zip(report.find_min_fatal_loss_size()) else {
            continue;
        };
        write!(output, "{}\t{rank}\t{loss_size}\t", report.strategy)?;
        match report.certification {
            Some(counts) => writeln!(
                output,
                "{} of {}\t{}",
                counts.certified_count, counts.new_matrix_count, counts.rejected_draw_count
            )?,
            None => writeln!(output, "-\t-")?,
        }
    }
    Ok(())
}

fn write_traffic(
    output: &mut dyn Write,
    reports: &[StrategyReport],
    class: LossClass,
) -> io::Result<()> {
    let title = match class {
        LossClass::Single => "One lost slot",
        LossClass::MultipleInDistinctGroups => "Several lost slots, each in another group",
        LossClass::MultipleInOneGroup => "Several lost slots, two or more in one group",
    };
    let totals = reports[0].traffic[&class];
    writeln!(
        output,
        "\n{title} ({} repairs, {} slots)\nSTRATEGY\tHELPERS PER REPAIR\tDISK READS\tTRAFFIC\tBETWEEN SITES",
        totals.repair_count, totals.restored_fragment_count
    )?;
    for report in reports {
        let traffic = report.traffic[&class];
        let restored_count = traffic.restored_fragment_count as f64;
        writeln!(
            output,
            "{}\t{:.1}\t{:.2}\t{:.2}\t{:.2}",
            report.strategy,
            traffic.helper_count as f64 / traffic.repair_count as f64,
            traffic.read_fragment_count as f64 / restored_count,
            traffic.transferred_fragment_count as f64 / restored_count,
            traffic.cross_site_fragment_count as f64 / restored_count
        )?;
    }
    Ok(())
}

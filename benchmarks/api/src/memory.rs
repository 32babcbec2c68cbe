//! The resident memory of a producer and its peer as the chain grows.

use anyhow::Result;

use crate::Arguments;
use crate::interface::Interface;

const SAMPLE_COUNT: usize = 10;

/// Prints a JSON object after each tenth of the blocks. Each block is final before the next.
pub async fn measure_memory(arguments: &Arguments, size_kib: usize) -> Result<()> {
    let mut network = arguments.start_network(2).await?;
    let mut buffer = vec![1; size_kib << 10];
    for block_count in 1..=arguments.block_count {
        let block = network.create_block(buffer.len()).await?;
        Interface::Client.time_publish(&network.relays[0], &block).await?;
        Interface::Client.time_read(&network.relays[1], &block, &mut buffer).await?;
        if block_count % arguments.block_count.div_ceil(SAMPLE_COUNT) == 0 {
            let resident_mib = network.relays.iter().map(|relay| relay.read_resident_mib());
            let resident_mib = resident_mib.collect::<Result<Vec<_>>>()?;
            println!(r#"{{"block_count": {block_count}, "resident_mib": {resident_mib:?}}}"#);
        }
    }
    Ok(())
}

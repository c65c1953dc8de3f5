//! Finds the inputs of a job that are earlier states of the Iceberg table that it writes.
//!
//! Since an input was attached, its table may have been renamed, moved or made again, and a catalog can have
//! any number of addresses. So the name by which it was attached is looked up again, and the tables are compared.

use iceberg::spec::MAIN_BRANCH;
use lazyjoin_model::{Checksum, ICEBERG_PREFIX, Origin, TableIdentity, Url, WriteMode};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;

use super::refused;
use crate::iceberg::metadata::{Metadata, Purpose};
use crate::iceberg::table::Table;
use crate::iceberg::url;
use crate::output::{origins_in, seen_origins};
use crate::{Buckets, Result};

/// What the name of an attached input means now.
enum Successor {
    /// The input was not attached earlier as the main branch of an Iceberg table.
    NotSought,
    Gone,
    Table {
        identity: TableIdentity,
        uuid: Checksum,
    },
}

/// The snapshots that a job reads of the table that it writes. A snapshot from before the table was made again is
/// not in its history, so a job that removes rows then conflicts.
pub(super) async fn own_inputs(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    metadata: &Metadata,
) -> Result<Vec<u64>> {
    let folder = url(metadata.table.location().trim_end_matches('/'))?;
    let inside = origins_in(write, &folder);
    let names = [table.name(MAIN_BRANCH).await?, Table::InFolder(folder).name(MAIN_BRANCH).await?];
    let (own_identity, own_uuid) = (metadata.identity(MAIN_BRANCH), metadata.uuid_of(MAIN_BRANCH));
    let is_forerunner = async |input: Origin| {
        let is_inside = inside.contains(&input);
        // In a catalog, a table that has been renamed can share its folder with the one that has taken its name.
        if is_inside && (input.is_bare() || matches!(table, Table::InFolder(_)))
            || input.name.is_some_and(|name| names.contains(&name))
            || metadata.has_moved_from(&input)
        {
            return Ok(true);
        }
        let has_uuid = input.uuid == Some(own_uuid);
        Ok::<_, Fault>(match successor(buckets, write, input).await? {
            Successor::NotSought => false,
            Successor::Gone => has_uuid || is_inside,
            // While a table of that UUID is still under the input's name, the destination is a copy.
            Successor::Table { identity, uuid } => {
                identity == own_identity || has_uuid && uuid != own_uuid
            }
        })
    };
    let has_rows = metadata.table.current_snapshot_id().is_some();
    let mut own = Vec::new();
    for input in seen_origins(write) {
        if input.table == own_identity || has_rows && is_forerunner(input).await? {
            own.push(input.version);
        }
    }
    Ok(own)
}

async fn successor(buckets: &Buckets, write: &TableWrite, input: Origin) -> Result<Successor> {
    let is_iceberg = |name: &Url| input.name.is_some() || name.as_str().starts_with(ICEBERG_PREFIX);
    let name = write.input_names.iter().find(|(origin, name)| *origin == input && is_iceberg(name));
    let removes_rows = !matches!(write.mode, WriteMode::Create | WriteMode::Append);
    let Some((_, name)) = name.filter(|_| removes_rows) else { return Ok(Successor::NotSought) };
    look_up(buckets, name).await.map_err(|fault| match fault {
        Fault::StorageRefused(why) | Fault::Unreadable(why) => refused(
            write,
            format!(
                "an input was attached from `{name}`, which may be this table, and cannot be looked \
                 up ({why}); attach that input again"
            ),
        ),
        fault => fault,
    })
}

async fn look_up(buckets: &Buckets, name: &Url) -> Result<Successor> {
    let buckets = &buckets.for_table(name);
    let metadata = match Table::find(buckets, name).await? {
        Some((_, Some(branch))) if branch != MAIN_BRANCH => return Ok(Successor::NotSought),
        Some((table, _)) => table.load_for(Purpose::Scan, buckets).await?,
        None => None,
    };
    Ok(metadata.map_or(Successor::Gone, |it| Successor::Table {
        identity: it.identity(MAIN_BRANCH),
        uuid: it.uuid_of(MAIN_BRANCH),
    }))
}

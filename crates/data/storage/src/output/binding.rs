//! Holds a job to the table that it has read. A name is resolved when a statement is planned and again when its job
//! begins, and by then it may stand for no table, another table, or other columns.
//!
//! From the job's beginning to its commit, each adapter keeps its own watch.

use std::collections::HashSet;
use std::hash::{Hash, Hasher};

use lazyjoin_model::{
    Binding, Checksum, Failure, Origin, OutputFormat, Schema, TableIdentity, WriteMode,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use lazyjoin_rows::{ColumnIdentity, column_identities};
use xxhash_rust::xxh3::Xxh3;

use crate::{Buckets, Result, iceberg};

/// The table that a job is about to write, as it is now.
pub(crate) struct Present {
    pub table: TableIdentity,
    pub version: u64,
    pub columns: Schema,
}

/// For a table that was listed at `origin`, with these `columns`.
pub fn bind(origin: Origin, columns: &Schema) -> Result<Binding> {
    let mut hasher = Xxh3::new();
    identities(columns)?.hash(&mut hasher);
    Ok(Binding { origin, columns: Checksum(hasher.finish()) })
}

/// Whether [`check_binding`] has anything to check. A plain append removes nothing, and matches columns by name.
pub(crate) fn is_bound(write: &TableWrite) -> bool {
    write.binding.is_some() || write.mode != WriteMode::Append && !write.input_columns.is_empty()
}

/// Call it once the job is known not to have committed, and before any table is created.
pub(crate) fn check_binding(write: &TableWrite, present: Option<Present>) -> Result<()> {
    let refused = |why| Err(Failure::BadJoin(format!("`{}` is {why}", write.table)).into());
    match write.binding.map(|it| (it.origin.uuid.is_some(), &write.format)) {
        Some((true, OutputFormat::Delta)) => {
            return refused("an Iceberg table; pass --format iceberg");
        }
        Some((false, OutputFormat::Iceberg)) => {
            return refused("a Delta table; leave out --format");
        }
        _ => {}
    }
    let Some(Present { table, version, columns }) = present else {
        return write
            .binding
            .map_or(Ok(()), |_| Err(Failure::ObjectLost(write.table.clone()).into()));
    };
    let reason = match write.binding {
        Some(it) if it.origin.table != table => {
            "it is not the table that the statement has read".into()
        }
        Some(it) if it != bind(it.origin, &columns)? => "it changed the table's columns".into(),
        Some(_) => return Ok(()),
        None => match changed_column(write, table, &identities(&columns)?)? {
            Some(name) => {
                format!("its column `{name}` has changed since an input was read from it")
            }
            None => return Ok(()),
        },
    };
    Err(Failure::CommitConflict { table: write.table.clone(), version, reason }.into())
}

/// A column whose values would be lost or misplaced, if rows that were read from `table` took the place of its own.
fn changed_column(
    write: &TableWrite,
    table: TableIdentity,
    now: &[ColumnIdentity],
) -> Result<Option<String>> {
    for (_, read) in write.input_columns.iter().filter(|(origin, _)| origin.table == table) {
        let read = identities(read)?;
        let [were, are] = [&read, now].map(HashSet::<_>::from_iter);
        let gone = read.iter().find(|it| !are.contains(it));
        let unread = || now.iter().find(|it| it.has_default && !were.contains(it));
        if let Some(column) = gone.or_else(unread) {
            return Ok(Some(column.path.clone()));
        }
    }
    Ok(None)
}

fn identities(columns: &Schema) -> Result<Vec<ColumnIdentity>> {
    column_identities(columns).map_err(|error| Fault::Unreadable(error.to_string()))
}

impl Buckets {
    /// Fails if readers take the destination's name for a state of another table, as they do `t@v3`. A new table
    /// of that whole name would hide it from them.
    pub(super) async fn check_name(&self, write: &TableWrite) -> Result<()> {
        let name = &write.table;
        if !name.key().rsplit('/').next().is_some_and(|it| it.contains('@')) {
            return Ok(());
        }
        let is_of_delta = match self.of(name)?.delta_table_meant_by(name).await {
            Err(Fault::Unreadable(_)) => false,
            table => table?.is_some_and(|it| it != *name),
        };
        match is_of_delta || iceberg::names_a_snapshot(self, name).await? {
            true => Err(Failure::BadJoin(format!(
                "`{name}` names a state of another table; to write to that, leave out the part from `@`"
            ))
            .into()),
            false => Ok(()),
        }
    }
}

//! Runs a task's steps one into another, and the last into the writer.

use lazyjoin_model::RowChecksum;

use super::{Next, Operator, ResolvedStep, Rows, StepContext};
use crate::join::{Finished, ResultWriter};
use crate::resolved::ResultLeaf;
use crate::{ExecContext, JoinError, NewScratch, ResolvedJoin, oversized};

/// The steps that work row by row share this part of a task's memory, up to a limit for each beyond which
/// batches would be no larger. Those that hold rows share another part.
const STREAMING_DIVISOR: usize = 8;
const STREAMING_BYTES_MAX: usize = 64 << 20;
const HOLDING_DIVISOR: usize = 3;

pub(crate) struct Pipeline<'a> {
    operators: Vec<Box<dyn Operator + 'a>>,
    /// The first step that holds rows. Only it may end the input, since it would pass on unfinished groups.
    first_holder: Option<usize>,
    sink: Sink<'a>,
}

struct Sink<'a> {
    writer: ResultWriter<'a>,
    written_leaves: usize,
    /// In a refresh, the sum of the classes of the rows that were written.
    classes: Option<RowChecksum>,
}

/// What the steps of a join take together, of a task's memory.
pub(crate) fn memory_bytes(resolved: &ResolvedJoin, task_bytes: usize) -> usize {
    resolved.steps().iter().map(|step| share(resolved, &**step, task_bytes)).sum()
}

fn share(resolved: &ResolvedJoin, step: &dyn ResolvedStep, task_bytes: usize) -> usize {
    let alike = resolved.steps().iter().filter(|it| it.holds_rows() == step.holds_rows()).count();
    match step.holds_rows() {
        true => task_bytes / HOLDING_DIVISOR / alike,
        false => (task_bytes / STREAMING_DIVISOR / alike).min(STREAMING_BYTES_MAX),
    }
}

impl<'a> Pipeline<'a> {
    /// Puts the join's steps, if it has any, before `writer`. The `context` is that of the whole task.
    pub fn before(
        writer: ResultWriter<'a>,
        resolved: &'a ResolvedJoin,
        context: ExecContext<'a>,
        new_scratch: NewScratch<'a>,
    ) -> Result<ResultWriter<'a>, JoinError> {
        if resolved.steps().is_empty() {
            return Ok(writer);
        }
        // The leaves of each step's input that hold a key, and which key that is.
        let joined = resolved.result_leaves().iter().enumerate();
        let key = |(leaf, it): (_, &_)| {
            if let ResultLeaf::Key(key) = *it { Some((leaf, key)) } else { None }
        };
        let mut keys = Vec::from_iter(joined.filter_map(key));
        let operators = resolved.steps().iter().map(|step| {
            let is_grouped = |key| keys.iter().any(|it| it.1 == key && step.groups_by(it.0));
            let has_groups_within_partitions =
                resolved.keeps_keys_whole() && (0..resolved.keys()).all(is_grouped);
            keys =
                keys.iter().filter_map(|&(leaf, key)| Some((step.passes_on(leaf)?, key))).collect();
            let memory_bytes = share(resolved, &**step, context.memory_bytes);
            let exec = ExecContext { memory_bytes, ..context };
            step.start(StepContext { exec, new_scratch, has_groups_within_partitions })
        });
        let operators = operators.collect::<Result<_, _>>()?;
        let written_leaves = resolved.result().iter().map(|it| it.leaves().len()).sum();
        let classes = resolved.stage().map(|_| RowChecksum::default());
        let sink = Sink { writer, written_leaves, classes };
        let first_holder = resolved.steps().iter().position(|it| it.holds_rows());
        Ok(ResultWriter::Steps(Pipeline { operators, first_holder, sink }.into()))
    }

    pub fn writer(&self) -> &ResultWriter<'a> {
        &self.sink.writer
    }

    pub fn writer_mut(&mut self) -> &mut ResultWriter<'a> {
        &mut self.sink.writer
    }

    pub fn classes(&self) -> Option<RowChecksum> {
        self.sink.classes
    }

    /// Ends with [`JoinError::HasEnough`] once a `LIMIT` has its rows.
    pub fn push(&mut self, rows: &Rows<'_>) -> Result<(), JoinError> {
        push(&mut self.operators, &mut self.sink, rows)?;
        match self.first_holder.is_some_and(|at| self.operators[at].has_enough()) {
            true => Err(JoinError::HasEnough),
            false => Ok(()),
        }
    }

    pub fn end_partition(&mut self) -> Result<(), JoinError> {
        self.tell_each(|operator, next| operator.end_partition(next))
    }

    pub fn finish(mut self) -> Result<Finished, JoinError> {
        self.tell_each(|operator, next| operator.finish(next))?;
        drop(self.operators);
        self.sink.writer.finish()
    }

    fn tell_each(
        &mut self,
        tell: fn(&mut dyn Operator, &mut Next<'_>) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        let mut later = &mut self.operators[..];
        while let Some(operator) = later.split_off_first_mut() {
            tell(&mut **operator, &mut |rows| push(later, &mut self.sink, rows))?;
        }
        Ok(())
    }
}

fn push(
    operators: &mut [Box<dyn Operator + '_>],
    sink: &mut Sink<'_>,
    rows: &Rows<'_>,
) -> Result<(), JoinError> {
    match operators {
        _ if rows.count == 0 => Ok(()),
        [] => sink.write(rows),
        [first, later @ ..] => first.push(rows, &mut |rows| push(later, sink, rows)),
    }
}

impl Sink<'_> {
    fn write(&mut self, rows: &Rows<'_>) -> Result<(), JoinError> {
        if let Some(sum) = &mut self.classes {
            let classes = rows.leaves.last().copied().flatten().expect("each step keeps them");
            let words = classes.rows.iter().map(|&row| classes.column.values.words[row as usize]);
            *sum += words.map(|hash_sum| RowChecksum { rows: 1, hash_sum }).sum();
        }
        let row_bytes = rows.row_bytes_max();
        for part in rows.chunks(self.writer.rows_per_append(row_bytes, 0)) {
            let bytes = if part.count == 1 { part.row_bytes_max() } else { 0 };
            let is_own_group = self.writer.limits().overflows(bytes / 2);
            let _merges = self.writer.limits().overflows(bytes).then(oversized::exclude_merges);
            let leaves = part.leaves.into_iter().take(self.written_leaves);
            self.writer.append(leaves, part.count, is_own_group)?;
        }
        Ok(())
    }
}

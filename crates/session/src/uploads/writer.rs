//! Writes a table's files on the coordinator, with the writer and the publication that workers use.

use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use plimsoll_page::Batch;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::preemption::run_with_check;
use plimsoll_protocol::{Result, error};
use plimsoll_store::{ResultWriter, SpanKind};
use tokio::sync::oneshot;

use super::WriteTarget;
use crate::query::Execution;
use crate::table_writes::WrittenFiles;

/// Starts `work` at once, off the threads that serve connections. Dropping the future stops its expressions.
pub fn spawn_work<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let (sender, receiver) = oneshot::channel::<()>();
    let check =
        move || if sender.is_closed() { Err(error!(Cancelled, "the upload has ended")) } else { Ok(()) };
    let task = tokio::task::spawn_blocking(|| run_with_check(check, work));
    async {
        let _receiver = receiver;
        task.await.map_err(|source| error!(Internal, "a task of an upload has failed: {source}"))?
    }
}

impl Execution<'_> {
    /// The files keep the order of `batches`, which have all columns of `target`.
    pub(super) async fn write_batches(
        &self,
        target: &WriteTarget,
        batches: impl Stream<Item = Result<Batch>>,
    ) -> Result<WrittenFiles> {
        let (service, identity, schema) =
            (&self.session.service, &self.session.identity, &target.insertion.schema);
        self.resolver.get_namespace().await?.release_unread_tables();
        let (spec, attempt_id) = (
            self.begin_write(&target.columns).await?,
            AttemptId { query_id: self.handle.get_id(), attempt: 1 },
        );
        let types = Vec::from_iter(schema.fields().iter().map(|field| field.data_type().clone()));
        let memory = service.local_executor.create_writer_memory();
        let writer = Arc::new(ResultWriter::new(
            service.store.clone(),
            attempt_id,
            0,
            &spec,
            &types,
            &memory,
            &std::env::temp_dir(),
        ));
        let (_cancellation_guard, mut batches) = (writer.create_cancellation_guard(), pin!(batches));
        while let Some(batch) = batches.try_next().await? {
            let writer = writer.clone();
            spawn_work(move || batch.split_to_limits().into_iter().try_for_each(|slice| writer.write(slice)))
                .await?;
        }
        let parts = spawn_work(move || writer.finish()).await?;
        self.handle.begin_span(SpanKind::Publication);
        let publication = service.store.publish(
            attempt_id,
            (&identity.user_name, identity.created_at),
            &spec,
            schema.clone(),
            parts,
        );
        self.verify_files(&*publication.await?).await
    }
}

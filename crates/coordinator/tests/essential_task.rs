//! A panic in an essential task ends the process.

use std::process::Command;
use std::time::Duration;

use plimsoll_coordinator::spawn_essential_task;

const CHILD_VARIABLE: &str = "ESSENTIAL_TASK_CHILD";

#[test]
fn a_panic_exits_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        return runtime.block_on(async {
            spawn_essential_task(async { panic!("planted") });
            tokio::time::sleep(Duration::from_millis(100)).await;
        });
    }
    let output = Command::new(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
}

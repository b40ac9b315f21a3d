# Runs commands concurrently and reports every failure. Other scripts source this file.
# shellcheck shell=bash

log_directory="$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/target/logs"
mkdir -p "$log_directory"
step_names=()
declare -A step_pids=() step_statuses=()

# Usage: start_step NAME COMMAND... The output goes to $log_directory/NAME.log.
start_step() {
    local name=$1 start_time=$SECONDS
    echo "== Started $name; its output goes to $log_directory/$name.log"
    (
        exit_status=0
        # A background command would otherwise ignore Ctrl-C.
        env --default-signal=INT "${@:2}" || exit_status=$?
        echo "== $name exited with status $exit_status after $((SECONDS - start_time)) s"
        exit "$exit_status"
    ) &> "$log_directory/$name.log" &
    step_names+=("$name") step_pids[$name]=$!
}

# Usage: wait_for_step NAME. Returns the exit status of that step.
wait_for_step() {
    if [[ -z ${step_statuses[$1]:-} ]]; then
        step_statuses[$1]=0
        wait "${step_pids[$1]}" || step_statuses[$1]=$?
    fi
    return "${step_statuses[$1]}"
}

# Prints the output of every step and then a summary. Fails if any step has failed.
wait_for_steps() {
    local name exit_status=0
    for name in "${step_names[@]}"; do
        wait_for_step "$name" || exit_status=1
        cat "$log_directory/$name.log"
    done
    echo
    for name in "${step_names[@]}"; do
        tail --lines=1 "$log_directory/$name.log"
    done
    return "$exit_status"
}

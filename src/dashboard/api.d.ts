// The fields of the API's replies that the dashboard reads. 64-bit integers arrive as strings.

interface ClusterStatus {
  controller: string; quorum: boolean; controllers: { reachable: boolean }[];
  switch_count: number; connected_switch_count: number; slice_count: number;
  vswitch_count: number; protected_vswitch_count: number; active_move_count: number;
  problems: string[]; has_partial_view: boolean; is_loading_store: boolean;
}

interface SwitchView {
  name: string; site: string; rack?: string; machine: string;
  gateway: boolean; connected: boolean; cordoned: boolean; standby: boolean;
  capacity?: { flows: string; packets_per_s: string; memory_bytes: string };
  flow_count: string; packets_per_s: number; cpu_utilization: number; memory_bytes: string;
  primaries: string[]; backups: string[]; remote_replicas?: string[];
}

interface VSwitchView {
  name: string; primary: string; backups: string[]; health: string; detail: string;
  remote_replica?: { switch_name: string };
  flow_count: string; packets_per_s: number; is_load_incomplete: boolean; shards?: VSwitchView[];
}

interface SliceView {
  name: string; health: string; packets_per_s: number; vswitches: VSwitchView[];
  attachments: { name: string; gateway: string; standbys: string[]; lanes: LaneView[]; health: string; detail: string }[];
  spec?: { description: string; links: { from: string; to: string }[] };
}

interface LaneView {
  gateway: string; state: string; ingress_packets_per_s?: number; egress_packets_per_s?: number;
}

interface MoveView {
  id: string; slice: string; vswitch: string; source: string; target: string;
  state: string; detail: string; entries_copied: string; entries_total: string;
  started_at_s: number; finished_at_s: number; pause_s: number; is_attachment: boolean;
  operation_id: string; reason: string; backups: string[]; former_backups: string[];
  traffic?: { packets_entered: string; packets_left: string; packets_dropped: string };
  resharding?: { is_merge: boolean; former_shard_count: number; shard_count: number };
}

interface SwitchSelector {
  name?: string; machine?: string; rack?: string; site?: string;
}

interface OperationView {
  id: string; state: string; detail: string; blockers: string[];
  request: { drain?: { of: SwitchSelector }; cordon?: SwitchSelector; uncordon?: SwitchSelector };
  summary: string; created_at_s: number; safe_to_stop: string[]; standby_switches: string[];
  started_move_count: number; committed_move_count: number; pending_move_count: number;
}

interface ClusterEvent {
  time_s: number; type: string; message: string; switch_name?: string; former_switch_name?: string;
}

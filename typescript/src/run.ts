import type { Calls } from "./calls.js";
import type { Receipt } from "./gen/branchyard/v1/run_pb.js";
import type { FileDiff, OutputFrame } from "./gen/branchyard/v1/service_pb.js";
import type { Abortable, Transport } from "./transport.js";
import { diff } from "./workspace.js";

/** A run that the cluster has accepted. */
export class Run {
  constructor(protected readonly transport: Transport, protected readonly calls: Calls, readonly id: string) {}

  /** Waits for the run to end, however long that takes. */
  async wait({ signal }: Abortable = {}): Promise<Receipt> {
    return (await this.calls.getRun({ id: this.id, wait: true }, { signal })).receipt!;
  }

  /** Returns the receipt, or nothing while the run is live. */
  async poll(): Promise<Receipt | undefined> {
    return (await this.calls.getRun({ id: this.id })).receipt;
  }

  /** Ends the run and discards its branch. The receipt says "committed" if that came too late. */
  async kill(): Promise<Receipt> {
    return (await this.calls.kill({ id: this.id })).receipt ?? this.wait();
  }

  /** Yields each frame of the run's output once. With `follow` it goes on until the run has ended. */
  async *logs({ follow = false, signal }: Abortable & { follow?: boolean } = {}): AsyncGenerator<OutputFrame> {
    let next = 0;
    const events = this.transport.stream((service, options) => service.logs({ id: this.id, follow, fromFrame: next }, options), { signal });
    for await (const [{ firstFrame, output }] of events) {
      yield* output.slice(Math.max(next - firstFrame, 0));
      if (output.length > 0) next = Math.max(next, firstFrame + output.length);
    }
  }

  /** Yields each file that the run's commit changed, or that its kept changes would, with both sides whole. */
  diff(path = ""): AsyncGenerator<FileDiff> {
    return diff(this.transport, { id: this.id, path });
  }
}

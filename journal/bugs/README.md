# Bugs

The [known issues](../../docs/known-issues.md) are those that are still open. Some numbers are unused.

| Bug | What happened |
|---|---|
| [1](bug-001-own-witness-not-repaired.md) | A producer did not keep the intact copy of its damaged witness |
| [2](bug-002-eviction-empties-cache.md) | On XFS, one eviction deleted much or all of the disk cache |
| [3](bug-003-store-format-version.md) | Going back one release deleted every witness |
| [4](bug-004-writes-dropped-after-stall.md) | After a disk stall, witnesses were never written |
| [5](bug-005-too-few-holders.md) | A witness had 12 holders, where 16 are promised |
| [6](bug-006-old-witness-unreadable.md) | A validator far behind cannot read witnesses that 16 nodes hold |
| [7](bug-007-shared-sentry-finality.md) | A shared sentry takes the faster validator's finality |
| [8](bug-008-lost-pin.md) | A confirmed pin is lost |
| [9](bug-009-catch-up-after-failover.md) | Catch-up omitted the commitments of a replaced producer |
| [10](bug-010-lagging-peers-overridden.md) | One uninformed peer overrode lagging peers |
| [11](bug-011-oversize-commitment.md) | Catch-up dropped an oversize commitment and confirmed its height |
| [12](bug-012-private-peers-not-awaited.md) | Restored public nodes did not wait for their private peers |
| [13](bug-013-signing-before-first-roster.md) | A node signs before its first roster |
| [14](bug-014-refused-publish-restored.md) | Recovery restored a refused publish as accepted |
| [15](bug-015-signing-record-tied-to-path.md) | A signing record was tied to a path, not to its key |
| [16](bug-016-damage-gets-valid-checksum.md) | Damage to an open signing record got a valid checksum |
| [17](bug-017-second-signature-after-reset.md) | `finality reset` and `force-ready` permitted a second signature |
| [18](bug-018-late-schedule-accepts-a-side.md) | A node that had both sides accepted one when its schedule arrived |
| [19](bug-019-partial-upload-signed.md) | A fragment, a compressed body or the prefix of a file was signed |
| [20](bug-020-wrong-signed-flag.md) | An error's `signed` flag was wrong, in both directions |
| [21](bug-021-long-addresses.md) | Long addresses got honest relays banned and paused |
| [22](bug-022-verdict-after-failover.md) | After a failover, a verdict blames the successor or nobody |
| [23](bug-023-verdict-after-restart.md) | A restart between a read and its verdict loses the verdict |
| [24](bug-024-request-flood.md) | A request flood was not capped |
| [25](bug-025-slow-producer-keeps-memory.md) | A slow producer kept all memory from the next one |
| [26](bug-026-withdraw-loop.md) | A Withdraw loop stopped a producer with few peers |
| [27](bug-027-rotated-token.md) | A rotated token kept its access through open requests |
| [28](bug-028-cancelled-roster-returns.md) | A cancelled roster returned, and admitted a revoked identity |
| [29](bug-029-private-node-dials-roster.md) | A validator that moved behind sentries kept dialing public nodes |
| [30](bug-030-parse-error-prints-key.md) | A parse error printed a secret key |
| [31](bug-031-stale-downlink-estimate.md) | A stale downlink estimate throttled a producer's turn |
| [32](bug-032-delay-step-lowers-rate.md) | A longer path or a stopped clock lowered the rate for up to 20 s |
| [33](bug-033-slow-peers-lower-rate.md) | Two slow peers lowered a producer's rate for everyone |
| [34](bug-034-replacement-neighbors-expire.md) | Replacement neighbors were closed after 60 s, even if they were the only peers |
| [35](bug-035-signer-clock.md) | A slow moment stopped the downloads of one producer for minutes |
| [36](bug-036-redial-after-outages.md) | After repeated outages, a private node redialed seconds late |
| [37](bug-037-repeated-publish-does-not-spread.md) | A repeated publish did not spread |
| [38](bug-038-repeated-publishes-delay-next-block.md) | Repeated publishes delayed the producer's next block |
| [39](bug-039-missed-witness-not-fetched.md) | A witness that was missed while live was not fetched without a header |
| [40](bug-040-catch-up-delays-live-blocks.md) | Catch-up withheld a held witness, or readiness |
| [41](bug-041-backlog-drains-slowly.md) | After a pause, a backlog of small witnesses took up to 55 s |
| [42](bug-042-aborted-reads.md) | Reads whose clients had gone delayed a publish |
| [43](bug-043-far-publish-blocks-later-turns.md) | A far publish or a forged flag blocked later turns, and two of three nodes never started |
| [44](bug-044-expired-height-closed.md) | An expired announcement closes its height for good |
| [45](bug-045-pin-behind-sentry.md) | A pin does not reach the sentry |
| [46](bug-046-private-node-witness-limit.md) | Private nodes ignored the roster's witness limit |
| [47](bug-047-honest-relays-pause-each-other.md) | Faulty nodes made honest relays pause each other |
| [48](bug-048-invalid-and-false-forecasts.md) | Invalid forecasts exceeded the cap, and false ones made a mesh late |
| [49](bug-049-traffic-beyond-the-cap.md) | Five kinds of traffic were outside the flood cap |
| [50](bug-050-push-budget-and-observer-slots.md) | Whoever came first took the origin's pushes, or the observer slots |
| [51](bug-051-session-deadlock.md) | `Session` deadlocked in a `select!` loop |
| [52](bug-052-gateway-errors.md) | A proxy's 502 or 504 was a permanent error |
| [53](bug-053-silent-event-stream.md) | `follow_events` hung after a reset of the relay's host |
| [54](bug-054-session-timeouts.md) | `Session` exceeded its timeout, and failed with an unlimited one |
| [55](bug-055-session-resends.md) | `Session` resent the wrong state, and a failed resend blocked reads |
| [56](bug-056-python-example-exits.md) | The Python example exited after one lost response |
| [57](bug-057-events-lost-without-gap.md) | Events were lost without `gap` |
| [58](bug-058-terminal-states.md) | `pruned` and `equivocated` end a read, yet the next one succeeds |
| [59](bug-059-ready-but-not-caught-up.md) | `/readyz` was 200 while every publish got `not_ready` |
| [60](bug-060-missing-proofs.md) | An equivocation leaves no proof at some nodes |
| [61](bug-061-pin-below-finality.md) | A pin accepts a commitment below finality |
| [62](bug-062-read-without-descriptors.md) | Without a free file descriptor, a read hung |
| [63](bug-063-unknown-parameters.md) | Calls ignored unknown parameters |
| [64](bug-064-storage-failure-reports.md) | A stopping relay reported a storage failure, and a failed signing record none |
| [65](bug-065-failed-disk-signs.md) | A producer whose disk had failed still signed and announced |
| [66](bug-066-storage-limits-exceeded.md) | Two limits on stored bytes did not hold |
| [67](bug-067-unreadable-store-prevents-start.md) | A `state.redb` with an unreadable block prevented every start |
| [68](bug-068-rollback-procedure.md) | A rollback left sentries at the old finality, and applied pending rosters too early |
| [69](bug-069-signed-roster-does-not-spread.md) | A signed roster did not reach every node |
| [70](bug-070-joiner-applies-pending-limit.md) | A joining node applied a pending roster's limit at once |
| [71](bug-071-address-changes.md) | The last node to move was isolated, and an advertised address overrode a later roster |
| [72](bug-072-config-check.md) | `config check` was wrong in both directions, and a roster error named the wrong cause |
| [73](bug-073-package-restarts-relay.md) | The package restarted the relay before the agreed time |
| [74](bug-074-partial-success.md) | A failed SIGHUP replaced the token, and `get` succeeded with a cut output |
| [75](bug-075-slow-producer-on-1000-hosts.md) | A slow producer on 1,000 hosts |
| [76](bug-076-late-blocks.md) | Some scenarios have late blocks |
| [77](bug-077-mixed-rates-and-adversaries.md) | Late blocks with mixed link rates, and with several kinds of adversary |
| [78](bug-078-weakened-tests.md) | Tests were loosened or removed |
| [79](bug-079-documents.md) | The documents promise less than the requirements, or contradict each other |
| [80](bug-080-moved-record-overwritten.md) | A running signer overwrote a signing record that was moved to it |
| [81](bug-081-old-roster-file-admits-removed-identity.md) | After a lost data directory, an old roster file admitted a removed identity |
| [82](bug-082-expired-roster-limit.md) | An expired roster's witness limit was forgotten |
| [83](bug-083-session-restores-refused-schedule.md) | After a disk loss, `Session` installed a refused schedule |
| [84](bug-084-session-forgets-active-roster.md) | `Session` forgot the active roster when it sent a pending one |
| [85](bug-085-publish-retries-flood-link.md) | The retries of a publish flooded their own link |
| [86](bug-086-wait-after-host-reset.md) | `wait_for_witness` did not survive a reset of the relay's host |
| [87](bug-087-client-stale-address.md) | The client never connected if the first address dropped packets |
| [88](bug-088-chunked-upload-budget.md) | A chunked upload reserved the whole upload budget |
| [89](bug-089-slow-signer-never-answers.md) | With a slow disk at the signer, no retry got the signature |
| [90](bug-090-stale-signer-address.md) | A stale address of the signer's host name blocked signing |
| [91](bug-091-reset-pins-abandoned-witnesses.md) | After `finality reset`, a producer could not publish the new branch |
| [92](bug-092-no-eviction-without-inodes.md) | Without a free inode, the cache evicted nothing |
| [93](bug-093-full-schedule.md) | The schedule fills after 65,536 turns |
| [94](bug-094-one-header-stops-expiry.md) | One header stops a sentry without finality |
| [95](bug-095-tip-height-stops.md) | `tip_height` stopped with the validator |
| [96](bug-096-header-list-skips-latest.md) | A list of missed headers fetched the oldest witnesses, and not the latest four |
| [97](bug-097-publish-overtaken-during-signature.md) | A publish succeeded although finality or a failover had overtaken it |
| [98](bug-098-streamed-reads-aborted.md) | Streamed reads were aborted although their clients had not stalled |
| [101](bug-101-retryable-errors.md) | Errors that a peer can resolve were called not retryable |
| [102](bug-102-removed-directory-loses-calls.md) | After the data directory was removed, confirmed calls were lost |
| [103](bug-103-reset-as-root.md) | `finality reset` as root prevented the next start |
| [104](bug-104-hung-disk-unreported.md) | A hung disk was reported nowhere |
| [105](bug-105-roster-apply-reports-ignored.md) | `roster apply` called a roster ignored that took effect |
| [106](bug-106-config-check-addresses.md) | `config check` passed addresses and a token file that stop `run` |
| [107](bug-107-timelines-of-current-turn.md) | `timeline` dropped the blocks of the current turn |
| [108](bug-108-pending-roster-stops-first-node.md) | A pending roster stopped the only node of a roster |
| [109](bug-109-searches-behind-sentries.md) | A private validator with many searches got `unavailable` for 15 s |
| [110](bug-110-overridden-trusted-schedule.md) | A shared sentry silently drops one validator's failover |
| [111](bug-111-control-characters-in-json.md) | A peer's control characters reached the terminal through `--json` |
| [112](bug-112-erased-verdict.md) | Observers' offenses erase a verdict |
| [113](bug-113-slow-lookup-blocks-signer.md) | A slow name lookup kept a relay from its signer |
| [114](bug-114-old-own-file-not-reinstated.md) | After the upgrade, a temporary read error hid an intact own witness |
| [115](bug-115-sigterm-ignored-during-start.md) | SIGTERM was ignored during a long start |
| [116](bug-116-session-superseded-schedules.md) | `Session` resent every superseded schedule |
| [117](bug-117-fifth-sibling-waits-for-header.md) | A fifth block of one height is not fetched before its header |
| [118](bug-118-late-above-link-rate.md) | At 103% of the link rate, blocks are late before the backlog requires it |
| [119](bug-119-chunks-pushed-to-flooders.md) | Nodes push chunks to a peer that floods them |
| [120](bug-120-reads-wait-for-lookup.md) | Each read through a sentry took 3.75 s |
| [121](bug-121-peers-request-same-chunks.md) | Peers of an origin without pushes requested the same chunks |
| [122](bug-122-synchronized-after-failed-write.md) | `synchronize_state` succeeds after a failed write |
| [123](bug-123-concurrent-session-updates.md) | A `Session` call succeeds for an update that was never sent |
| [124](bug-124-session-verdicts-on-two-witnesses.md) | `Session` mishandles verdicts on two witnesses of one block |
| [125](bug-125-roster-apply-before-restart.md) | `roster apply` fails against a relay that has not been restarted |
| [126](bug-126-catch-up-floods-neighbors.md) | A node that catches up floods its neighbors |
| [127](bug-127-lagging-peers-block-restart.md) | Two lagging peers kept a restarted node from becoming ready |
| [128](bug-128-catch-up-under-old-roster.md) | Catch-up under an old roster outlived that roster |
| [129](bug-129-restored-peer-lowers-finality.md) | A restored private node lowers its sentry's finality |
| [130](bug-130-open-pin-after-finality.md) | An open pin delivers a witness after `pruned` |
| [131](bug-131-verdict-blames-predecessor.md) | A verdict without a root blames the replaced producer |
| [132](bug-132-slow-link-requests-twice.md) | A node on a slow link requested most chunks twice |
| [133](bug-133-upgraded-node-recalls-other-side.md) | An upgraded node recalls the other side of a pruned block |
| [134](bug-134-retained-turns-stall-sentry.md) | Retained turns stall a sentry |
| [135](bug-135-old-turn-missing.md) | A relay that lacks an old turn passes on no witness of it |
| [136](bug-136-observer-installs-expired-roster.md) | An observer installed an expired roster at a node with an empty disk |
| [137](bug-137-immediate-roster-hides-witness.md) | A roster without an effective height hid older witnesses |
| [138](bug-138-advertised-address-after-disk-loss.md) | A new advertised address was ignored after a move with an empty disk |
| [139](bug-139-sentry-delays-previous-release.md) | An upgraded sentry delayed the old reads of a private node of the previous release |
| [140](bug-140-republished-witness-evicted.md) | A witness that was published again after a reset was evicted |
| [141](bug-141-unreadable-neighboring-record.md) | An unreadable record of another key stopped signing without an explanation |
| [142](bug-142-inherited-pruned-height.md) | A new key inherited the pruned height of a converted record |
| [143](bug-143-stop-damages-copied-record.md) | A stop directly after a copy damaged the signing record |
| [144](bug-144-repair-pins-abandoned-branch.md) | The repair of own witnesses filled the limit with an abandoned branch |
| [145](bug-145-cached-own-witness-evicted.md) | A cached copy of an own witness was evicted before it was final |
| [146](bug-146-moved-record-refused.md) | A moved record was refused after a trial start |
| [147](bug-147-copy-during-commit.md) | A record that was copied to a signer during a commit was ignored |
| [148](bug-148-refused-start-converts-stores.md) | A refused first start had already converted the stores |
| [149](bug-149-slow-start-with-full-store.md) | A start with a full commitment store takes 12 s |
| [150](bug-150-early-publish-deletes-turns.md) | An early publish makes a full schedule drop future turns |
| [151](bug-151-throttled-nodes-miss-bound.md) | Nodes throttled to 100 Mbit/s miss the bound for slow links |
| [152](bug-152-limit-checked-before-catch-up.md) | A publish during catch-up was checked against the wrong witness limit |
| [153](bug-153-second-restart-signs-again.md) | A second restart let a wiped node sign again |
| [154](bug-154-forced-backups-confirm-each-other.md) | Forced nodes with backups confirmed each other |
| [155](bug-155-recall-before-catch-up.md) | A wiped node recalled the side of its first peer |
| [156](bug-156-publish-ignores-tombstone.md) | A publish ignored the tombstone of its block |
| [157](bug-157-repeat-timeout-too-short.md) | The repeat timeout was shorter than two round trips |
| [158](bug-158-joiners-end-admission.md) | Joining nodes made all nodes refuse a removed node one version early |
| [159](bug-159-rollback-below-roster-change.md) | A rollback below a large roster change stops the network |
| [160](bug-160-pending-removal-stops-producer.md) | A pending removal stops a running producer |
| [161](bug-161-forced-relay-confirms-final-heights.md) | A forced relay was a ready peer at its final heights |
| [162](bug-162-lagging-sentry-undoes-reset.md) | A lagging sentry took the abandoned finality after its reset |
| [163](bug-163-races-in-real-time-tests.md) | Tests with real processes failed now and then |
| [164](bug-164-replayed-header-ends-roster-check.md) | A replayed header ended the check for removed nodes |
| [165](bug-165-removed-node-confirms-again.md) | A removed node confirmed the repeated catch-up |
| [166](bug-166-own-files-vanish.md) | Own witness files that vanished under a running relay were not restored |
| [167](bug-167-disk-quota.md) | A disk quota stopped the relay, although it could evict |
| [168](bug-168-evidence-ids-restart.md) | Evidence IDs restarted after a lost store |
| [169](bug-169-withdrawn-verdict-without-event.md) | A withdrawn verdict sent no event |
| [170](bug-170-ready-but-cannot-sign.md) | A producer that could not sign reported readiness |
| [171](bug-171-observers-count-as-peers.md) | Observers counted as connected peers |
| [172](bug-172-half-closed-connection.md) | A client that half-closed got no response |
| [173](bug-173-signed-false-before-catch-up.md) | `signed` was false for a signed block |
| [174](bug-174-recall-ignores-tombstones.md) | A wiped node recalled the other side, although a peer knew the first |
| [175](bug-175-commitment-error-not-retryable.md) | A successor's missing commitment was reported as a final error |
| [176](bug-176-private-holder-behind-final-sentry.md) | A sentry that had finalized a height hid its private holder |
| [177](bug-177-accepted-side-not-passed-to-sentry.md) | An accepted side did not reach a sentry without a choice |
| [178](bug-178-verdict-after-disk-loss-and-failover.md) | A verdict was refused for good after a disk loss and a failover |
| [179](bug-179-conflict-stops-at-wiped-sentry.md) | Neither a proof nor a pinned side passed a wiped sentry at a final height |
| [180](bug-180-wiped-node-far-behind.md) | A wiped node far behind took the side that was recalled first |
| [181](bug-181-tombstone-outlives-reset.md) | The digest of a removed commitment outlived a reset |
| [182](bug-182-lookup-flood.md) | One mesh peer's lookups displaced those of a private validator |
| [183](bug-183-duplicates-exhaust-honest-credit.md) | A faulty node left honest relays without credit at each other |
| [184](bug-184-live-future-witnesses-pause-relays.md) | Live witnesses of future producers made honest relays pause each other |
| [185](bug-185-relay-pause-aborts-reads.md) | A pause of the relay aborted the responses of clients that were reading |
| [186](bug-186-event-for-recalled-commitment.md) | A commitment that only served peers sent an event |
| [187](bug-187-witness-files-hide-lost-store.md) | Restored witness files made a lost store look intact |
| [188](bug-188-abandoned-state-outlives-reset.md) | State of the abandoned branch outlived `finality reset` |
| [189](bug-189-removed-choice-replaced-after-reset.md) | After a reset, a removed choice could be replaced despite its tombstone |
| [190](bug-190-reset-below-oldest-tombstone.md) | A reset below the oldest tombstone permits a second witness |
| [191](bug-191-partial-voter-ends-recovery.md) | A peer that was ready at low heights ended a recovery at all heights |
| [192](bug-192-signature-at-peers-final-height.md) | A wiped producer signed at a height that was final at its sentry |
| [193](bug-193-unchosen-roster-node-not-awaited.md) | Wiped nodes did not wait for a roster member that none of them dialed |
| [194](bug-194-former-directory-looks-intact.md) | A data directory that a migration had left behind looked intact |
| [195](bug-195-missed-witness-not-stored.md) | A holder did not store a witness that it had missed |
| [196](bug-196-record-check-bypassed.md) | A key with an incomplete record signed a passed block again |
| [197](bug-197-tip-refused-after-record-loss.md) | A key with an incomplete record refused the tip after a failover |
| [198](bug-198-discarded-chunks-not-resent.md) | Chunks that preceded their commitment were not sent again |
| [199](bug-199-repair-loses-published-mark.md) | The repair of a removed directory marked publishes as replicas |
| [200](bug-200-quota-signs-without-space.md) | Under a full quota, blocks are signed but not stored |
| [201](bug-201-quota-limit-outlives-fault.md) | A brief excess of a quota shrinks the disk cache for an hour |
| [202](bug-202-reset-undoes-failover.md) | After a reset, a standby that missed a failover undoes it on its sentry |
| [203](bug-203-late-reset-restores-schedule.md) | A standby that was reset last restored the abandoned schedule on its sentry |
| [204](bug-204-late-replies-charged-to-pusher.md) | A peer's late replies were charged to honest pushers |
| [205](bug-205-truncated-announcement.md) | An own file that had lost part of its announcement was not repaired |
| [206](bug-206-outdated-roster-file-prevents-start.md) | An outdated roster file prevented the start after a change of authorities |
| [207](bug-207-renamed-record-called-damaged.md) | An intact signing record was refused as damaged after a rename |
| [208](bug-208-record-signs-below-known-block.md) | An incomplete record signed below a known block that it lacked |
| [209](bug-209-repeated-reset-fails.md) | A repeated `finality reset` failed if the data directory had been emptied |
| [210](bug-210-session-drops-refused-verdict.md) | `Session` dropped an `invalid` verdict that had been refused retryably |
| [211](bug-211-session-undoes-reset.md) | A running `Session` undid `finality reset` |
| [212](bug-212-ready-without-signer.md) | `/readyz` was 200 at the next producer, although its signer was down |
| [213](bug-213-config-check-ignores-lock-files.md) | `config check` passed although a start could not open a file |
| [214](bug-214-unready-after-rollback.md) | `/readyz` stayed 503 for a height of the abandoned branch |
| [215](bug-215-reads-missing-from-metrics.md) | Reads after a restart were missing from the metrics |
| [216](bug-216-verdict-lacks-old-commitment.md) | A verdict on an old or final block was refused after a disk loss |
| [217](bug-217-limit-of-missed-roster.md) | A node refused the witnesses that a missed roster had allowed |
| [218](bug-218-read-pins-sentry.md) | A read at a trusted private node pinned its sentry |
| [219](bug-219-stalled-witness-delays-next-block.md) | A stalled witness delayed the next block at a private node |
| [220](bug-220-speculative-limit-refuses-fast-chain.md) | The shared limit on speculative witnesses refused those of a fast chain |
| [221](bug-221-smaller-witness-evicts-previous.md) | A smaller witness evicted the previous one while peers still requested it |
| [222](bug-222-link-falls-to-half-a-megabit.md) | Small witnesses take seconds after a link falls to 0.5 Mbit/s |
| [223](bug-223-recall-duplicates-evidence.md) | Each recall of a pruned equivocation added duplicate evidence |
| [224](bug-224-standby-repeat-refused.md) | A shared signer refused a standby's repeat as `finalized` |
| [225](bug-225-second-wiped-node-reopens-final-height.md) | A second wiped node reported a final height as open |
| [226](bug-226-full-cache-prevents-start.md) | A cache that had filled a quota prevented every start |
| [227](bug-227-hung-publish-unreported.md) | A producer's hung data disk was not reported |
| [228](bug-228-outer-sentry-keeps-failover.md) | The outer of two chained sentries kept an abandoned failover |
| [229](bug-229-stale-reset-turns.md) | The reset turns of a completed rollback changed a sentry's schedule |
| [230](bug-230-stale-minimum-round-trip.md) | After a path lengthened, restarts of BBR starved its connections |
| [231](bug-231-catch-up-fills-store.md) | A catch-up that filled the store refused live blocks |
| [232](bug-232-burst-behind-small-cache.md) | A burst of witnesses is late behind a small memory cache |
| [233](bug-233-paging-timeout-skips-tombstones.md) | The paging timeout cut off the only peer that knew a lost choice |
| [234](bug-234-second-reset-hides-first.md) | A second reset hid the first from a `Session` |
| [235](bug-235-reset-of-a-standby.md) | A `Session` ignored the reset of a standby |
| [236](bug-236-read-from-before-a-reset.md) | A read from before a reset sent its abandoned header again |
| [237](bug-237-hostile-pages-prolong-catch-up.md) | A hostile producer prolonged catch-up with its own commitments |
| [238](bug-238-unverified-tombstone-sent.md) | A commitment that was pruned before its verification was sent unverified |
| [239](bug-239-evicted-search-not-repeated.md) | A relay refuses a search for 15 s after a live witness evicts its download |
| [240](bug-240-private-backlog-sent-twice.md) | The backlog of a private producer drains slower than its uplink permits |
| [241](bug-241-evicted-download-loses-priority.md) | An evicted download of an old witness reopens with the lowest priority |
| [242](bug-242-cubic-on-long-lossy-path.md) | Configured CUBIC is late on a long, lossy path |
| [243](bug-243-publish-refused-at-limit.md) | A publish was refused at the limit although finality had not stalled |
| [244](bug-244-drained-queue-delays-last-chunk.md) | The last chunk waited for a queue that had drained |
| [245](bug-245-late-standby-reset.md) | A `Session` revoked the new branch's failover at a standby that was reset late |
| [246](bug-246-restarts-saturate-shared-cores.md) | After 200 restarts, 1,000 relays that share 32 cores fall behind |
| [247](bug-247-repeat-timeout-skips-holder.md) | The repeat timeout skipped a reachable holder |
| [248](bug-248-false-finality-after-restart.md) | One false finality kept a new network from signing after a restart |
| [249](bug-249-reply-vouches-for-invalid-row.md) | A reply vouched for a height whose stored commitment was invalid |
| [250](bug-250-forged-heights-delay-readiness.md) | Forged announcements made every later restart slow |
| [251](bug-251-stale-sentries-forward-siblings.md) | Sentries with a stale header forwarded siblings without a limit |
| [252](bug-252-lookup-replies-escape-cap.md) | Awaited lookup replies escaped the flood cap |
| [253](bug-253-sync-requests-block-driver.md) | One peer's requests blocked a relay for seconds |
| [254](bug-254-other-key-makes-relay-unready.md) | Another key of a signer made a relay unready |
| [255](bug-255-refused-publishes-raise-no-alert.md) | A producer that refused every publish was ready, and raised no alert |
| [256](bug-256-space-warning-outlives-full-disk.md) | The space warning outlived a full disk |
| [257](bug-257-dropped-siblings-cut-off-sentry.md) | Dropped siblings made a wiped node give up on its honest sentry |
| [258](bug-258-changing-limit-stops-relay.md) | A changing witness limit stopped a running relay |
| [259](bug-259-known-commitments-cut-off-holder.md) | Known commitments made a wiped node give up on its honest holder |
| [260](bug-260-parked-requests-make-sentry-overdue.md) | Withheld witnesses of one chunk made an honest sentry overdue |
| [261](bug-261-headerless-sentries-pause-each-other.md) | Withheld witnesses of many signers paused the links between sentries without headers |
| [262](bug-262-slow-peer-starves-recalls.md) | One slow peer made each old read through a new sentry take 36 s |
| [263](bug-263-start-waits-for-absent-private-peer.md) | A whole network that starts waits 3 s for a private peer that is down |
| [264](bug-264-lost-store-after-authority-change.md) | After a change of authorities, a lost store stopped the start with the wrong remedy |
| [265](bug-265-ready-with-incomplete-record.md) | A producer was ready although its incomplete record refused each publish |
| [266](bug-266-signed-false-for-descheduled-commitment.md) | `signed` was false although the relay held its key's commitment |
| [267](bug-267-config-check-refuses-new-token-file.md) | `config check` refused a token file in a new data directory |
| [268](bug-268-untrue-sentences.md) | Sentences of the manual and of `finality reset` were untrue or incomplete |
| [269](bug-269-sentry-raises-limit-beyond-memory.md) | One faulty sentry raised the witness limit beyond the memory cache |
| [270](bug-270-foreign-signatures-fill-slots.md) | Foreign signatures fill the signature slots of a roster (open) |
| [271](bug-271-invented-lookups-cause-dials.md) | Invented lookups kept sentries dialing |
| [272](bug-272-copied-record-called-damaged.md) | An intact copy of a signing record was called damaged |
| [273](bug-273-live-blocks-evict-slow-fetch.md) | Every live block evicted a slow fetch for a peer |
| [274](bug-274-neighbors-corrupt-after-probe.md) | A mesh producer did not detect neighbors that began to corrupt after its probe |
| [275](bug-275-second-request-skips-slow-holder.md) | A slow holder was skipped when it needed a second request |
| [276](bug-276-proofs-cut-off-holder.md) | Pages of proofs made a wiped node give up on its honest holder |
| [277](bug-277-forged-heights-in-gaps-stop-restart.md) | Forged heights in the gaps of a schedule stop restarted relays |
| [278](bug-278-forwarded-flood-delays-recalls.md) | A flood that the reader forwarded delayed its own old reads |
| [279](bug-279-slow-fetch-evicts-unread-bodies.md) | A slow fetch for a peer evicted the unread witnesses of a validator |
| [280](bug-280-repeated-failover-dropped.md) | A `Session` dropped a failover that the validator repeated after a reset |
| [281](bug-281-base-schedule-clears-withheld-failover.md) | An extension of the base schedule cleared a withheld failover |
| [282](bug-282-version-0-schedule-at-standby.md) | A `Session`'s version-0 turns could replace those of a reset standby |
| [283](bug-283-unready-after-refusal-at-tip.md) | A refusal at the tip made a producer unready for the next height |
| [284](bug-284-readiness-ignores-disk-fault.md) | Readiness missed the end of a quota, and a read-only directory |
| [285](bug-285-omitted-gaps-permit-second-signature.md) | Reports that omitted lost gaps permitted a second signature |
| [286](bug-286-replaced-key-signs-between-schedules.md) | After `schedule_withheld`, the base schedule lets the replaced key sign |
| [287](bug-287-rollback-needs-second-schedule.md) | After a rollback, publishes fail although the schedule was sent again |
| [288](bug-288-ready-after-refusal-at-unrecorded-tip.md) | `/readyz` returns to 200 while the next height is still refused |
| [289](bug-289-backlog-drops-writes.md) | A backlog dropped witnesses before an idle disk |
| [290](bug-290-handshake-counts-against-reply.md) | A distant holder's handshake counted against its reply |
| [291](bug-291-pinned-side-behind-sentries.md) | A pinned side does not pass sentries that have accepted the other one |
| [292](bug-292-pin-waits-for-next-lookup.md) | A pin reached the sentry only with the next lookup |
| [293](bug-293-lost-store-deletes-witnesses.md) | A lost store deleted intact witnesses |
| [294](bug-294-read-error-deletes-file.md) | A read error deleted an intact file |
| [295](bug-295-archive-evicts-at-start.md) | A new archive applied the default cap at its start |
| [296](bug-296-archive-cannot-be-ended.md) | The manual's steps did not end an archive |
| [297](bug-297-full-archive-evicts.md) | A full archive evicted for its store, publishes and replicas |
| [298](bug-298-eviction-frees-nothing.md) | Eviction continued although it freed nothing |
| [299](bug-299-restored-store-quarantined.md) | A restored backup of the store was set aside as damaged |
| [300](bug-300-lost-files-count-as-stored.md) | Truncated and removed files counted as stored |
| [301](bug-301-import-confirmed-then-deleted.md) | Confirmed imports were deleted |
| [302](bug-302-import-delays-publish.md) | Imports delayed live publishes |
| [303](bug-303-import-from-slow-disk.md) | Imports from a slow disk timed out |
| [304](bug-304-sync-hangs-under-flock.md) | `sync` hung under a lock on its directory |
| [305](bug-305-range-evicts-newer-witnesses.md) | A read of old blocks evicted newer witnesses |
| [306](bug-306-false-refusals-of-imports.md) | Imports were refused in a full cache, or under a lowered limit |
| [307](bug-307-released-reserve-is-taken.md) | Another program took the reserve of a signed publish |
| [308](bug-308-no-eviction-for-an-inode.md) | The first publish after finality found no inode |
| [309](bug-309-reader-outlives-stop.md) | Without a free descriptor, the reader of bodies outlived a stop |
| [310](bug-310-reserved-blocks-stop-eviction.md) | Blocks reserved for root stop the eviction |
| [311](bug-311-long-view-delays-header.md) | A long view delays a live header |
| [312](bug-312-failed-read-inflates-missing-count.md) | A failed read inflates the count of missing witnesses |
| [313](bug-313-final-witnesses-exceed-cap.md) | Final witnesses exceed `disk_cache_mib` |
| [314](bug-314-archive-ignores-undecided-proof.md) | An archive counts a side of an equivocation as complete |
| [315](bug-315-archive-ignores-excess-siblings.md) | An archive does not count a height with over 16 blocks |
| [316](bug-316-peers-vote-for-missed-heights.md) | Peers vote for final heights that they have missed |
| [317](bug-317-restored-duplicates-are-ignored.md) | An archive ignores the second file of a witness |
| [320](bug-320-archive-skips-final-blocks.md) | An archive skips final blocks, and reports none missing |
| [321](bug-321-archive-defers-finality.md) | An archive confirms a finality that it lacks, or never replies |
| [322](bug-322-archive-loses-turns.md) | An archive loses old turns, or refuses new ones |
| [323](bug-323-header-of-read-is-evicted.md) | A full table of headers evicts the one that a read has just posted |
| [324](bug-324-stored-witness-reads-pruned.md) | A stored witness reads `pruned` after a restart |
| [325](bug-325-backfill-skips-attempts.md) | An archive postpones witnesses without an attempt |
| [326](bug-326-archive-ignores-tombstones.md) | An archive without its store cannot recover old commitments |
| [327](bug-327-view-applies-in-part.md) | `PUT /v1/chain` applies in part |
| [328](bug-328-root-ignored-at-final-height.md) | A header's root is ignored at a final height |
| [329](bug-329-restored-root-selects-side.md) | An outdated root in a restored store makes a second choice |
| [330](bug-330-lagging-peer-replaces-header.md) | A lagging trusted peer replaces a header at its sentry |
| [345](bug-345-unchosen-peers-hold-producer-back.md) | Peers that dial a producer hold its blocks back |
| [346](bug-346-observers-fake-the-spread.md) | Offers of observers hide the chunks that a recipient drops |
| [347](bug-347-majority-fakes-the-spread.md) | A majority of the recipients fakes the spread |
| [348](bug-348-trickle-prevents-search.md) | A holder that trickles prevents the search for others |
| [349](bug-349-indebted-holder-blocks-range.md) | A holder that rejects and offers again keeps a range waiting |
| [350](bug-350-withdrawn-recipient-keeps-slot.md) | A recipient that withdraws keeps its slot |
| [351](bug-351-false-round-trips-move-sample.md) | False round trips move a producer's sample |
| [352](bug-352-dialers-use-up-search-budget.md) | Nodes that dial and then fail use up the dials for searches |
| [353](bug-353-slow-holder-makes-all-nodes-fetch.md) | One read from a slow holder makes all other nodes fetch the witness |
| [354](bug-354-backdated-frames-hide-trickle.md) | A holder that backdates its frames hides its trickle |
| [360](bug-360-other-block-after-fork.md) | After `fork`, the Python client returned another block's bytes |
| [361](bug-361-root-under-the-successor.md) | A read during a failover stored the replaced producer's root as the successor's |
| [362](bug-362-unsigned-for-a-signed-block.md) | A session reported `signed: false` for a block that it had signed |
| [363](bug-363-late-request-undid-a-correction.md) | An abandoned request undid its correction |
| [364](bug-364-507-taken-for-success.md) | The Go and Python sessions took a 507 for success |
| [365](bug-365-verdict-without-a-commitment.md) | A verdict without a commitment was dropped silently, or blocked `synchronize` for good |
| [366](bug-366-finality-pruned-a-correction.md) | Finality pruned the pending correction of a verdict |
| [367](bug-367-rust-dropped-pending-turns.md) | The Rust session dropped pending turns and finality |
| [368](bug-368-rejected-update-not-reported.md) | `synchronize` succeeded although the relay had rejected a pending update |
| [369](bug-369-synchronize-with-a-revoked-token.md) | `Synchronize` succeeded at a relay that refused the token |
| [370](bug-370-long-header-list.md) | One long list of headers made every later call fail with 413 |
| [371](bug-371-roster-version-across-epochs.md) | A higher epoch kept a wrong `roster_version` |
| [372](bug-372-range-outside-the-session.md) | A range did not belong to its session |
| [373](bug-373-calls-outlived-their-deadline.md) | Calls outlived their deadline and a rollback |
| [374](bug-374-silent-host-delayed-a-session.md) | A reset host delayed a session by up to 11 s |
| [375](bug-375-idle-rust-session-withheld-a-verdict.md) | An idle Rust session never sent a refused verdict again |
| [376](bug-376-python-deadlocks.md) | A garbage collection or a signal handler deadlocked the Python client |
| [377](bug-377-python-pinned-the-buffer.md) | A retried Python publish kept the caller's buffer exported |
| [378](bug-378-final-roots-displaced-open-ones.md) | A long range displaced the roots of unfinalized blocks |
| [379](bug-379-longest-wait-and-byte-order-mark.md) | Go's longest wait overflowed, and Rust kept a token's byte order mark |
| [380](bug-380-forked-worker-undoes-correction.md) | A forked worker undid its parent's corrections |
| [381](bug-381-forked-worker-sends-view-without-roots.md) | A forked worker gave an emptied relay the view without the roots |
| [382](bug-382-replaced-update-confirmed.md) | A replaced update was confirmed although the relay had refused it |
| [383](bug-383-python-connection-needs-thread.md) | A Python session failed when it could start no thread |
| [384](bug-384-synchronize-reports-one-rejection.md) | `synchronize` reported only one of several rejected updates |
| [385](bug-385-range-restores-pruned-header.md) | A resumed range restored a header whose correction was final |
| [386](bug-386-python-read-without-wait-is-cut.md) | A Python read without a wait was cut after 0.5 s |
| [390](bug-390-fragmented-votes-stall-event-loop.md) | Fragmented votes made each request stall the event loop |
| [391](bug-391-dialers-vote-in-catch-up.md) | Any member could vote in catch-up by dialing, and its votes outlived its ban |
| [392](bug-392-earlier-release-weakens-catch-up.md) | A holder of an earlier release did not prevent a second witness |
| [393](bug-393-wrong-finality-stops-signing.md) | One wrong finality kept a restored producer from signing |
| [394](bug-394-restored-network-waits-for-every-node.md) | A restored network waited for its last node |
| [395](bug-395-restored-snapshot-signs-twice.md) | A restored snapshot signed twice |
| [396](bug-396-wiped-node-accepts-second-witness.md) | A wiped node delivered a second witness while its holder was paused |
| [397](bug-397-incredible-record-signs-after-timeout.md) | A record from `--min-height 0` signed again in a restored network |
| [398](bug-398-restart-deletes-root-posted-after-loss.md) | A restart during a recovery deleted confirmed roots and pins |
| [399](bug-399-boot-marker-name-changes.md) | The boot marker of a new record had another name |
| [400](bug-400-restart-in-restored-network-stalls.md) | Each restart in a restored network began the recovery anew |
| [401](bug-401-finality-ends-wait-for-majority.md) | Finality ended a wiped node's wait for a majority |
| [402](bug-402-boot-marker-fails-silently.md) | The boot marker could be missing without a warning |
| [410](bug-410-policed-rate-outlasts-loss.md) | A brief congestion or two slow receivers throttled a producer for 20 s |
| [411](bug-411-doctor-skips-slow-uplink.md) | `doctor` sometimes skipped a slow uplink |
| [412](bug-412-forwarded-dials.md) | A forwarded dial counted as the dialer's connection |
| [413](bug-413-uncounted-session-bytes.md) | Mismatches, queries and probes read uncounted bytes |
| [414](bug-414-handshake-flood-stalls-signer.md) | Replayed handshakes stalled the signer |
| [415](bug-415-restored-record-without-birth-time.md) | A restored signing record passed for the original without birth times |
| [416](bug-416-doctor-believes-members.md) | `doctor` believed one member, and overlooked refusals |
| [417](bug-417-closed-pipe-hides-failure.md) | A closed pipe turned a failed command into a success |
| [418](bug-418-killed-first-start-needs-import.md) | A kill during a key's first start needed an import |
| [419](bug-419-failing-web3signer-is-ready.md) | A Web3Signer that could not sign looked healthy |
| [420](bug-420-ordinary-keys-refused.md) | Ordinary key files and Web3Signer setups were refused |
| [421](bug-421-root-leaves-unusable-files.md) | A command that root ran left files which the service could not open |
| [422](bug-422-false-checks-and-warnings.md) | Four checks and warnings were false |
| [423](bug-423-reserved-marker-creates-second-record.md) | A reserved marker created a second record |
| [424](bug-424-slow-connection-never-completes-record.md) | A connection of 40 kbit/s or less never completed a chunk |
| [425](bug-425-gaps-in-fixes.md) | Smaller regressions and gaps in the fixes of bugs 410 to 422 |
| [426](bug-426-orphaned-worker-undoes-corrections.md) | An orphaned Python worker undid corrections |
| [427](bug-427-report-hides-partition.md) | `network report` showed a partition as a success |
| [428](bug-428-gaps-in-fixes-of-restores.md) | Gaps in the fixes of bugs 313, 317, 397 and 457 (partly open) |
| [430](bug-430-old-thread-outlives-directory-lock.md) | A stopped relay's thread deleted a witness that its successor had confirmed |
| [431](bug-431-repeated-correction-not-durable.md) | The repeat of a failed header correction was confirmed without being durable |
| [432](bug-432-proofs-stop-at-first-hop.md) | Proofs beyond a signer's burst were never forwarded |
| [433](bug-433-crash-loses-equivocation-evidence.md) | A crash between two records lost the evidence of an equivocation |
| [434](bug-434-stop-loses-signed-publish.md) | A stop left a publish signed, but neither announced nor stored |
| [435](bug-435-stalled-disk-reported-ready.md) | A producer with a stalled disk was reported as ready |
| [436](bug-436-hung-signing-record-not-reported.md) | A signing record whose file system hung had no warning |
| [437](bug-437-abandoned-import-leaves-stall-warning.md) | The warning about a stalled disk outlived the stall |
| [438](bug-438-token-file-blocks-shutdown.md) | A token file on a hung disk blocked every call of an embedded relay |
| [439](bug-439-disk-read-without-timeout.md) | A read from a hung disk ignored its timeout |
| [440](bug-440-hung-commit-delays-other-relay.md) | One relay's hung commit delayed the writes of another in its process |
| [441](bug-441-signer-lookup-delays-stop.md) | A silent DNS server made `shutdown` fail |
| [442](bug-442-stopping-relay-reported-ready.md) | A stopping relay was reported as ready |
| [443](bug-443-abandoned-publish-signs-after-refusal.md) | A block was reported as unsigned while an abandoned publish could still sign it |
| [444](bug-444-no-event-for-pruned-block.md) | Finality changed a block's state without an event |
| [445](bug-445-lowered-limit-refuses-repeated-publish.md) | A lowered `max_witness_mib` refused the repeat of a signed publish |
| [446](bug-446-readers-of-evicted-witness-hold-slots.md) | Read-only responses of an evicted witness kept all slots |
| [447](bug-447-buffer-without-descriptor-not-retryable.md) | A lack of file descriptors made `POST /v1/buffers` a bad request |
| [448](bug-448-publish-refused-at-flooded-height.md) | A producer's relay refused its publish at a height with many siblings |
| [450](bug-450-sentry-admits-removed-node.md) | A sentry that gets only the schedule admitted a removed node |
| [451](bug-451-event-replays-delay-validator.md) | Readers' event streams delayed the validator |
| [452](bug-452-failed-roster-download-stalls.md) | A failed roster download excluded its source for 30 s |
| [453](bug-453-reconnects-repeat-roster-pages.md) | Reconnects repeated roster pages for free |
| [454](bug-454-unban-by-40-digits.md) | `peers unban` with 40 digits left the ban |
| [455](bug-455-dropped-reads-were-free.md) | The reads that a connection's end dropped were free |
| [456](bug-456-late-chunks-beyond-the-cap.md) | Late chunks of several witnesses exceeded the flood cap |
| [457](bug-457-future-heights-refuse-a-member.md) | Two announcements made a sentry refuse an honest producer permanently |
| [458](bug-458-past-signer-delays-estimate.md) | A removed producer kept a sentry on the old roster |
| [459](bug-459-one-signer-moves-uncontradicted-estimate.md) | One signer moves a height estimate that nothing contradicts (open) |
| [470](bug-470-lowered-limit-hides-earlier-witness.md) | A lowered `max_witness_mib` hid earlier witnesses from a node that never had the old roster |
| [471](bug-471-promoted-gateway-does-not-start.md) | A promoted gateway did not start after the loss of its store |
| [472](bug-472-lagging-header-taken-for-tip.md) | A relay took a lagging validator's header for the tip |
| [473](bug-473-outdated-pin-in-restored-store.md) | An outdated pin or root in a restored store made a second choice |
| [474](bug-474-rollback-ends-forced-readiness.md) | A rollback ended `force-ready` |
| [475](bug-475-restored-root-skips-catch-up.md) | A root in a restored store released a witness before the current view |
| [490](bug-490-schedule-gap-has-no-warning.md) | A gap in the schedule has no warning |
| [491](bug-491-missed-failover-has-no-warning.md) | A missed failover has no warning |
| [492](bug-492-roster-sign-hides-advanced-removal.md) | `roster sign` calls a roster cancelled whose changes it brings forward |
| [493](bug-493-identity-rotation-omits-followers.md) | The identity rotation cuts off a follower group |
| [494](bug-494-overridden-address-returns.md) | An overridden `advertised_address` returns |
| [495](bug-495-overridden-address-causes-warning.md) | An overridden `advertised_address` causes a false warning |
| [496](bug-496-report-counts-replaced-witness.md) | `network report` counts the witness of a replaced producer |
| [497](bug-497-report-misses-cut-off-private-producer.md) | `network report` misses a cut-off private producer |
| [498](bug-498-report-counts-restarted-members-as-missing.md) | `network report` counts restarted members as missing |
| [499](bug-499-restart-hides-evidence-alert.md) | A restart hides the alert of an equivocation |
| [500](bug-500-doctor-omits-decryption-memory.md) | `doctor` omits the memory that decrypts a key |
| [511](bug-511-changed-byte-needs-a-read.md) | Only a read finds a changed byte in a witness file |
| [512](bug-512-crash-loses-recent-headers.md) | A crash loses the headers of the last 3 s |
| [513](bug-513-crash-leaves-part-of-a-view.md) | A crash during `PUT /v1/chain` leaves a part of it |
| [514](bug-514-no-reserve-for-the-commitment.md) | A signed publish gets 507 for its commitment (partly open) |
| [515](bug-515-archive-start-is-linear.md) | An archive's start time and memory grow with its witnesses (open) |
| [516](bug-516-long-catch-up-exceeds-memory.md) | A long catch-up exceeded 512 MiB |
| [517](bug-517-slow-disk-exceeds-memory.md) | A slow disk took a relay beyond 512 MiB |
| [518](bug-518-distant-upstream-peer-is-too-slow.md) | One distant upstream peer cannot feed a gateway |
| [519](bug-519-gateway-gets-cubic.md) | A gateway with nearby upstream peers collapses under slight loss |
| [520](bug-520-rerouted-path-keeps-cubic.md) | A rerouted connection has CUBIC for 300 s |
| [521](bug-521-slow-majority-throttles-producer.md) | A majority with slow uplinks throttles the fast nodes |
| [522](bug-522-missed-blocks-reach-followers-late.md) | Followers get the blocks of an outage long after their gateways |
| [530](bug-530-cache-loses-final-turns.md) | A relay that is no archive refuses new turns, or loses old ones |
| [531](bug-531-rollback-interrupts-long-view.md) | A rollback interrupts a long view |
| [532](bug-532-signer-with-many-keys.md) | A signer with over 800 keys answers no probe |
| [533](bug-533-standby-reports-unsigned.md) | A standby reports a block as unsigned that its primary then signs (open) |
| [534](bug-534-unmarked-archive-evicts.md) | An archive without its marker and roster evicts on a full disk (open) |
| [535](bug-535-slow-disk-loses-retained-witness.md) | A slow disk loses a retained witness permanently |
| [536](bug-536-abandoned-view-undoes-correction.md) | A long view whose client has gone undoes a later correction |
| [537](bug-537-read-waits-for-header-commit.md) | A stalled disk delays a session's reads of cached witnesses |
| [538](bug-538-long-post-hangs-on-stalled-disk.md) | A post of over 1,792 headers hangs on a stalled disk |
| [539](bug-539-abandoned-header-cancels-votes.md) | One abandoned header keeps an archive's count unknown |
| [540](bug-540-rollback-waits-for-long-view.md) | A rollback waits for each step of a long view |
| [541](bug-541-old-epoch-header-overrides-rollback.md) | A header of the old epoch replaces that of a confirmed rollback |
| [542](bug-542-retained-repair-evicts-newer-witnesses.md) | A restart replaces the newest retained witnesses with evicted ones |
| [543](bug-543-old-retained-witness-is-not-repaired.md) | A retained witness far below finality is not fetched again (open) |
| [550](bug-550-flood-cap-closes-honest-peers.md) | The flood cap closed honest peers, and sent chunks raised it without a limit |
| [551](bug-551-two-keys-move-the-estimate.md) | Two keys made a sentry refuse an honest producer, and a restart admitted a removed node |
| [552](bug-552-low-minimum-height-is-credible.md) | A record from `--min-height 1` counted as credible |
| [553](bug-553-long-range-charges-its-holder.md) | A long range charged its honest holder useless bytes |
| [554](bug-554-import-as-root-removes-boot-marker.md) | Root's `key import FILE` deleted the service's boot marker |
| [555](bug-555-minimum-height-below-finality-is-credible.md) | A `--min-height` below the finality counted as credible |
| [556](bug-556-missed-turns-accumulate.md) | Each missed turn delayed a roster change by another 300 s |
| [557](bug-557-orphaned-worker-with-a-header.md) | An orphaned Python worker that had posted a header undid corrections |
| [558](bug-558-late-block-is-unknown.md) | The documented alert skipped a block that was certainly late |
| [559](bug-559-probe-signs-after-export.md) | Web3Signer's probe used an exported key |
| [560](bug-560-export-with-declared-needs-an-upgrade.md) | Release 0.5.0 refuses an export with `declared` |
| [570](bug-570-stalled-read-recruits-roster.md) | A stalled read makes the whole roster download the witness |
| [571](bug-571-old-downloads-evict-each-other.md) | A restarted node's old downloads evict each other and live witnesses |
| [572](bug-572-search-stops-after-two-hops.md) | A search in a roster stops after two hops |
| [573](bug-573-every-read-repeats-search-delay.md) | Every read repeats the search delay |
| [574](bug-574-busy-producer-starves-catch-up.md) | A busy producer never fetches its missed witnesses |
| [575](bug-575-reader-without-dials-waits.md) | A reader that dials nobody waits for the search delay (open) |
| [585](bug-585-first-chunks-wait-for-requests.md) | A mesh's first chunks wait at the producer's near peers |
| [586](bug-586-slow-start-taken-for-slow-peer.md) | A restarted mesh node takes slow start for slow peers |
| [587](bug-587-backlog-delays-live-blocks.md) | A backlog delays live blocks |
| [600](bug-600-producer-waits-for-timeouts.md) | A producer recovers slowly when its peers pause in mid-block |
| [601](bug-601-optional-repeat-makes-chunk-lost.md) | An optional repeat makes its chunk count as lost |
| [602](bug-602-own-backlog-fails-recipients.md) | A producer takes the backlog in its own host for failed recipients |
| [615](bug-615-probe-fails-to-confirm-policer.md) | A probe failed to confirm a policer's rate |
| [616](bug-616-congested-link-replaces-connections.md) | A congested link of 2 Mbit/s replaces its connections (open) |
| [617](bug-617-short-reroute-collapses-cubic.md) | A short reroute collapses the window of a lossy connection |
| [618](bug-618-loss-burst-replaces-connections.md) | A burst of loss replaces healthy connections |
| [619](bug-619-distant-node-accelerates-scatter.md) | One distant node makes a slow majority late |
| [620](bug-620-two-loss-bursts-replace-connection.md) | Two short loss bursts replace a connection (open) |
| [621](bug-621-lossy-short-reroute-keeps-cubic.md) | A very lossy path that grows by under 40 ms keeps CUBIC (open) |
| [630](bug-630-backlog-ends-commit-priority.md) | One queued witness ended the priority of commits |
| [631](bug-631-slow-disk-starves-repairs.md) | A slow disk starved the repair of own witnesses |
| [645](bug-645-starvation-forgotten-between-blocks.md) | A starved node resumes its uploads after one good moment |
| [646](bug-646-starved-node-waits-for-distant-replies.md) | A starved node waits for replies from other regions |
| [660](bug-660-old-reads-delay-publish.md) | Reads of old blocks delay a publish |
| [661](bug-661-slow-start-of-no-chunk.md) | The slow start of no chunk overflows |

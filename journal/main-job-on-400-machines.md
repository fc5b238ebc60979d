# The main job on 400 machines

**Question.** What limits a warm `varied` burst at width 400, and how does it compare with edab888 on the same machines? One machine has neither their network,
their unequal speeds nor 400 cores, and 16 machines have a twenty-fifth of the peers, barriers and result parts. The scripts are rehearsed on 16.

# The partition cache on separate machines

**Question.** On one machine the network is nearly free, and eight workers share one disk. So that cannot show whether the cache gains the 2x on separate machines below which
the design is to be replaced, nor whether small machines' disks or the fills limit it. 16 machines of one core, with 15 million events each, have a production worker's data.

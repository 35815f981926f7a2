# The peak with failures, after reads were paced

**The question.** At `598afa08`, [losing 19 of 40 relays at the peak](the-peak-with-failures.md) starved the log, and sends waited for 130 s. XP1 to XP4 now hold on one machine. Does `peak-loss.toml` keep every promise at full size, with no send over 10 s after the region's cut, or 20 s after the 19?

One machine cannot answer: the collapse took 150,000 records a second, 170,000 devices that move at once, and a quorum of every survivor.

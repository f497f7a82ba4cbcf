# A switch's work that does not shrink with its traffic

**Problem.** With 1,000 switches a packet cost 127 ns, against 60 in the storm, and switch hosts spent 12 points in the kernel.
A profile of one whole process showed 19,000 page faults in each window, so its heap now stays in huge pages.

# A broker that is short of CPU

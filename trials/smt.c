#include <stdio.h>
#include <time.h>
int main(){struct timespec a,b;unsigned long x[8]={1,2,3,4,5,6,7,8};clock_gettime(1,&a);for(long i=0;i<400000000;i++){for(int j=0;j<8;j++){x[j]=(x[j]^i)+j;__asm__ volatile("":"+r"(x[j]));}}clock_gettime(1,&b);printf("%.2f ",b.tv_sec-a.tv_sec+(b.tv_nsec-a.tv_nsec)/1e9);}

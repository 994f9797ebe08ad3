// Two threads exchange 1000-byte messages over 48 loopback connections, 4 writes every 160 us.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <pthread.h>
#include <time.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <linux/io_uring.h>
#define N 48
int fd[2][N],mode,cpu0,ratio; volatile int stop; char*names[]={"epoll","epoll-et","uring","pingpong","noepoll"};
long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
long tw[2],tr[2],nw[2];
void*run(void*a){int s=(long)a;cpu_set_t c;CPU_ZERO(&c);CPU_SET(cpu0+s*3,&c);sched_setaffinity(0,sizeof c,&c);
 static __thread char buf[32768];char*junk=calloc(1,8<<20);int ep=epoll_create1(0),next=0,rn=0;unsigned r=s+1;long j=0;
 struct io_uring_params p={.flags=IORING_SETUP_SINGLE_ISSUER|IORING_SETUP_DEFER_TASKRUN};int u;char*q;struct io_uring_sqe*sq;unsigned tail=0,sub=0;struct io_uring_buf_ring*br;char*bufs=malloc(64*4096);unsigned short bt=0;
#define U(x) (*(volatile unsigned*)(q+x))
#define SQE ({struct io_uring_sqe*e=&sq[tail&255];memset(e,0,64);((unsigned*)(q+p.sq_off.array))[tail&255]=tail&255;tail++;sub++;e;})
#define ENTER ({U(p.sq_off.tail)=tail;syscall(__NR_io_uring_enter,u,sub,0,IORING_ENTER_GETEVENTS,0,0);sub=0;})
#define GIVE(i) ({struct io_uring_buf*b=&br->bufs[bt&63];b->addr=(long)bufs+(i)*4096;b->len=4096;b->bid=i;*(volatile unsigned short*)&br->tail=++bt;})
#define RECV(i) ({struct io_uring_sqe*e=SQE;e->opcode=IORING_OP_RECV;e->fd=fd[s][i];e->ioprio=IORING_RECV_MULTISHOT;e->flags=IOSQE_BUFFER_SELECT;e->user_data=i+1;})
 if(mode==2){u=syscall(__NR_io_uring_setup,256,&p);if(u<0){perror("io_uring_setup");exit(1);}
  q=mmap(0,p.sq_off.array+1024,3,MAP_SHARED|MAP_POPULATE,u,0);sq=mmap(0,256*64,3,MAP_SHARED|MAP_POPULATE,u,IORING_OFF_SQES);
  br=mmap(0,4096,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);struct io_uring_buf_reg g={.ring_addr=(long)br,.ring_entries=64};
  if(syscall(__NR_io_uring_register,u,IORING_REGISTER_PBUF_RING,&g,1))perror("pbuf");
  for(int i=0;i<64;i++)GIVE(i);for(int i=0;i<N;i++)RECV(i);ENTER;}
 else if(mode!=4)for(int i=0;i<N;i++){struct epoll_event e={EPOLLIN|(mode==1?EPOLLET:0),{.fd=fd[s][i]}};epoll_ctl(ep,EPOLL_CTL_ADD,fd[s][i],&e);}
 while(!stop){long t0=now();int k=s?4:4/ratio;
  if(mode==2){ENTER;for(unsigned h=U(p.cq_off.head);h!=U(p.cq_off.tail);U(p.cq_off.head)=++h){struct io_uring_cqe*e=(struct io_uring_cqe*)(q+p.cq_off.cqes)+(h&(p.cq_entries-1));
    if(e->flags&IORING_CQE_F_BUFFER)GIVE(e->flags>>16);if(e->user_data&&!(e->flags&IORING_CQE_F_MORE)){int i=e->user_data-1;RECV(i);}}}
  else if(mode==4)for(int i=0;i<(s?4/ratio:4);i++)recv(fd[s][rn++%N],buf,32768,0);
  else{struct epoll_event e[64];int n=epoll_wait(ep,e,64,0);for(int i=0;i<n;i++){recv(e[i].data.fd,buf,32768,0);}}
  long t1=now();
  for(int i=0;i<k;i++){r=r*1664525+1013904223;int len=600+(r>>16)%800,f=fd[s][next++%N];
   if(mode==2){struct io_uring_sqe*e=SQE;e->opcode=IORING_OP_SEND;e->fd=f;e->addr=(long)buf;e->len=len;e->flags=IOSQE_CQE_SKIP_SUCCESS;}else send(f,buf,len,mode==3?MSG_EOR:0);}
  if(mode==2)ENTER;
  long t2=now();if(t2-t0<400000){tr[s]+=t1-t0;tw[s]+=t2-t1;nw[s]+=k;}
  for(int i=0;i<1500;i++)junk[j=(j+64)&((8<<20)-1)]++;
  while(now()-t0<160000);}
 if(mode==2)close(u);close(ep);free(junk);return 0;}
int main(int n,char**v){cpu0=atoi(v[1]);for(ratio=1;ratio<=2;ratio++)for(int rep=0;rep<3;rep++){for(mode=0;mode<5;mode++){if(mode==3)continue;
 int l=socket(AF_INET,SOCK_STREAM,0),one=1;struct sockaddr_in a={AF_INET,0,{htonl(0x7f000001)}};socklen_t z=sizeof a;setsockopt(l,6,TCP_CONGESTION,"reno",4);bind(l,(void*)&a,z);listen(l,99);getsockname(l,(void*)&a,&z);
 for(int i=0;i<N;i++){fd[0][i]=socket(AF_INET,SOCK_STREAM,0);setsockopt(fd[0][i],6,TCP_CONGESTION,"reno",4);connect(fd[0][i],(void*)&a,z);fd[1][i]=accept(l,0,0);for(int s=0;s<2;s++){setsockopt(fd[s][i],6,TCP_NODELAY,&one,4);fcntl(fd[s][i],F_SETFL,O_NONBLOCK);}}
 stop=0;memset(tw,0,16);memset(tr,0,16);memset(nw,0,16);pthread_t t[2];for(long s=0;s<2;s++)pthread_create(t+s,0,run,(void*)s);usleep(500000);stop=1;for(int s=0;s<2;s++)pthread_join(t[s],0);
 long acks=0,data=0;for(int s=0;s<2;s++)for(int i=0;i<N;i++){unsigned ti[64];z=256;getsockopt(fd[s][i],6,TCP_INFO,ti,&z);acks+=ti[34]-ti[39];data+=ti[39];close(fd[s][i]);}close(l);
 double w=nw[0]+nw[1];printf("%s %.1f+%.1f=%.1f a%.2f n%.0f| ",names[mode],(tw[0]+tw[1])/w/1e3,(tr[0]+tr[1])/w/1e3,(tw[0]+tw[1]+tr[0]+tr[1])/w/1e3,1.*acks/data,w);}puts("");}}
